package faults

import (
	"testing"

	"github.com/civet-labs/cutlog/internal/testutil/faulttest"
)

// Each load ends while the node is still out, so no save can have waited for its return.
func TestNoSaveDependsOnOneNode(t *testing.T) {
	t.Parallel()
	for _, target := range targets {
		t.Run(target.name, func(t *testing.T) {
			bed := faulttest.StartTestBed(t, "--gateways", "2")
			load := bed.StartLoad(target.configureLoad)
			for _, fault := range target.listFaults() {
				node := target.selectNode(bed)
				t.Logf("%s %s", fault.name, node.Name)
				fault.inject(node)
				load.Finish()
				load = bed.StartLoad(target.configureLoad)
				fault.undo(node)
				load.WaitForOutcomes()
				bed.WaitUntilHealthy()
			}
			load.Finish()
			bed.Verify()
		})
	}
}

func TestPausedNodeResumesUnderTheSameLoad(t *testing.T) {
	bed := faulttest.StartTestBed(t, "--gateways", "2", "--tls")
	goLoad, httpLoad := bed.StartLoad(), bed.StartLoad(faulttest.UseHTTP)
	for _, target := range targets {
		node := target.selectNode(bed)
		node.Pause()
		goLoad.WaitForOutcomes()
		httpLoad.WaitForOutcomes()
		node.Resume()
		bed.WaitUntilHealthy()
	}
	goLoad.Finish()
	httpLoad.Finish()
	bed.Verify()
}
