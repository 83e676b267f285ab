package sim

import (
	"testing"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

func TestRestoreWaitsForLostContent(t *testing.T) {
	runOnIdleCluster(t, func(s *simulation) {
		s.waitUntil("a clean status", s.computeConvergenceTimeout(), s.checkUndisturbed, s.checkProblems)
		s.openScriptedAgent("lost")
		lost, later := s.observer.history[len(s.observer.history)-1], s.openScriptedAgent("later")
		for range 30 { // more cuts than the commands that follow the earlier copies
			later.waitForOutcome(later.submitSave())
		}
		backup := s.takeRollingBackup()
		for _, p := range s.listNodes(cluster.LogServer) {
			backup[p].storage.(logStorage).Damage(lost.Segment, lost.Sequence)
		}
		if !s.restoreBackup(backup, lost) {
			s.fail("the restore dropped position %d without an override", lost.Position)
		}
	})
}
