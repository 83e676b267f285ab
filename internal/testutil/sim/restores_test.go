package sim

import (
	"testing"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

func TestRestoreWaitsForLostContent(t *testing.T) {
	runOnIdleCluster(t, func(s *simulation) {
		s.waitUntil("a clean status", s.computeConvergenceTimeout(), s.checkUndisturbed, s.checkProblems)
		s.openScriptedAgent("lost")
		lost, later := s.observer.history[len(s.observer.history)-1], s.openScriptedAgent("later")
		later.waitForOutcome(later.submitSave())
		backup := s.takeRollingBackup()
		for _, p := range s.listNodes(cluster.LogServer) {
			image := backup[p]
			image.storage.(logStorage).Damage(lost.Segment, lost.Sequence)
			image.witness.IsFinal = true // so that the missing record is the only cause to wait
			backup[p] = image
		}
		s.restoreBackup(backup, lost.Position-1)
		s.waitUntil("every node to join the restore", s.computeConvergenceTimeout(), s.checkRestoredNodes)
	})
}

func TestRestoreWithALaterViewOnAnEmptyNode(t *testing.T) {
	runOnIdleCluster(t, func(s *simulation) {
		backup := s.takeRollingBackup()
		empty, laterView := s.listNodes(cluster.Indexer)[0], s.newestView.Clone()
		laterView.Version++
		backup[empty] = diskImage{view: laterView}
		s.restoreBackup(backup, s.computeRestoredHead(backup, 0))
		s.waitUntil("every node to join the restore", s.computeConvergenceTimeout(), s.checkRestoredNodes)
	})
}

var reusedHistoryMutations = []mutation{
	{"restore: an ID that no host has drawn commits", sequencerDirectory + "takeover/restore.go",
		"return c.Peers.GetPeer(id).Report.HasDrawnID", "return true"},
}

func TestRestoreWithAReusedHistoryIDDoesNotCommit(t *testing.T) {
	runOnIdleCluster(t, func(s *simulation) {
		backup := s.takeRollingBackup()
		members, expectedHead := s.listMembers(), s.computeRestoredHead(backup, 0)
		s.restoredHistoryID = cluster.MakeRestoredHistoryID(s.newestView.HistoryID, 1)
		for _, p := range members {
			p.restartOnImage(backup[p].beginRestore(s.restoredHistoryID))
		}
		for range 100 {
			s.runUntil(s.now + 100*time.Millisecond)
			s.finishRestore(expectedHead)
		}
		if s.newestView.HistoryID == s.restoredHistoryID {
			s.fail("the restore committed history %s, which no host has drawn", s.restoredHistoryID)
		}
		s.restoreBackup(backup, expectedHead)
	})
}
