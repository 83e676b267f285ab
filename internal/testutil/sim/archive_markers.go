package sim

import (
	"context"
	"errors"
	"time"
)

// writeMarkerOfCopy appends the marker of another cluster with the same history ID, which continues the last marked checkpoint.
func (s *simulation) writeMarkerOfCopy() {
	previous := s.checkpoints.marked.Checkpoint
	marker := previous
	marker.Number++
	marker.SetPredecessor(previous)
	s.archive.isAhead = true
	panicOnError(s.checkpoints.getStore().WriteMarker(context.Background(), marker))
}

// raceWithCopy ends a run with a copy of the cluster that writes its marker during an attempt. That marker must stay the newest.
func (s *simulation) raceWithCopy() {
	remainingCount, expected := s.random.IntN(60), s.checkpoints.marked.Checkpoint
	s.archive.onRequest = func(*process) {
		if remainingCount--; remainingCount == -1 {
			s.writeMarkerOfCopy()
			expected, _ = s.checkpoints.getStore().FindNewestMarker(context.Background())
		}
	}
	s.waitUntil("the stop of the leader", s.computeConvergenceTimeout(), func() error {
		if s.archive.hasStoppedLeader {
			return nil
		}
		if s.archiveCommandCount == 0 {
			s.startBackup()
		}
		return errors.New("it has not noticed the copy's marker")
	})
	if newest, err := s.checkpoints.getStore().FindNewestMarker(context.Background()); newest != expected {
		s.fail("the marker %+v replaced that of the copy (%v)", newest, err)
	}
}

// emptyArchive ends a run with an archive that is unmounted between two cycles. The leader must not claim it again.
func (s *simulation) emptyArchive() {
	s.runUntil(s.now + 2*maxLateDelay + s.scenario.limits.sequencer.CheckpointInterval)
	s.waitUntil("the end of the last cycle", s.computeConvergenceTimeout(), func() error {
		if s.findLeader().machine.(*sequencerMachine).GetStatus().Archive.LagSeconds > 0 || len(s.findLeader().tasks) > 0 {
			return errors.New("the leader still uses the archive")
		}
		return nil
	})
	s.archive.objects = map[string][]byte{}
	s.startBackup()
	s.runUntil(s.now + 2*time.Second)
	if len(s.archive.objects) > 0 {
		s.fail("a leader with checkpoint %d wrote to an empty archive", s.checkpoints.marked.Number)
	}
}
