package promises

import (
	"testing"
)

const shortFaultCount = 4

func TestPromisesHoldUnderFaults(t *testing.T) {
	for name, arguments := range map[string][]string{
		"one shard":      {"--gateways", "3", "--flush-latency", "2ms"},
		"two shards TLS": {"--gateways", "2", "--log-servers", "6", "--tls"},
	} {
		t.Run(name, func(t *testing.T) {
			r := startRun(t, arguments...)
			r.startWorkload()
			r.waitForSaves()
			g := r.newGenerator()
			var faults []fault
			for range *roundCount {
				faults = append(faults, g.listFaults()...)
			}
			if *roundCount == 0 {
				faults = g.listFaults()
				faults = faults[:min(len(faults), shortFaultCount)]
			}
			for _, injected := range faults {
				r.injectFault(injected)
			}
			r.verifyRun()
		})
	}
}
