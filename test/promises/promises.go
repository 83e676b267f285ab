package promises

import (
	"slices"
	"testing"
	"time"
)

const shortFaultCount = 4

// CheckReadTier is the test of package readtier.
func CheckReadTier(t *testing.T) {
	for name, arguments := range map[string][]string{
		"embedded":    {"--gateways", "2", "--indexers", "4"},
		"dedicated":   {"--gateways", "2", "--indexers", "6", "--resolvers", "3", "--log-servers", "6"},
		"partitioned": {"--gateways", "2", "--indexers", "4", "--resolvers", "2"},
	} {
		t.Run(name, func(t *testing.T) {
			r := startRun(t, arguments...)
			g := r.newGenerator()
			// An added node would bypass the proxies, so a cluster has either partitions or membership changes.
			faults := g.listMembershipFaults()
			if name == "partitioned" {
				faults = g.listPartitionFaults(r.cluster.InterposeNetwork())
			}
			r.startWorkload(r.listReadTierSteps()...)
			r.verifyUnderFaults(func() []fault {
				general := g.listFaults()
				return g.shuffleFaults(slices.Concat(faults, g.listReadTierFaults(), general[:len(general)/5]))
			})
		})
	}
}

// verifyUnderFaults calls listFaults for each round.
func (r *run) verifyUnderFaults(listFaults func() []fault) {
	r.waitForSaves()
	faults := listFaults()
	if *roundCount == 0 {
		faults = faults[:min(len(faults), shortFaultCount)]
	}
	for range *roundCount - 1 {
		faults = append(faults, listFaults()...)
	}
	startTime := time.Now()
	for _, injected := range faults {
		if *faultDuration == 0 || time.Since(startTime) < *faultDuration {
			r.injectFault(injected)
		}
	}
	r.verifyRun()
}
