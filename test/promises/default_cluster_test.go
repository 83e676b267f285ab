package promises

import "testing"

func TestPromisesHoldUnderFaults(t *testing.T) {
	for name, arguments := range map[string][]string{
		"one shard":      {"--gateways", "3", "--flush-latency", "2ms"},
		"two shards TLS": {"--gateways", "2", "--log-servers", "6", "--tls"},
	} {
		t.Run(name, func(t *testing.T) {
			r := startRun(t, arguments...)
			r.startWorkload()
			r.verifyUnderFaults(r.newGenerator().listFaults)
		})
	}
}
