package sim

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/civet-labs/cutlog/internal/model/checkpoint"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// writeMarkerOfCopy appends one or two markers of another cluster with the same history ID, which continues the last marked checkpoint.
func (s *simulation) writeMarkerOfCopy() {
	marker := checkpoint.Marker{Checkpoint: s.checkpoints.marked.Checkpoint}
	s.archive.isAhead = true
	for range 1 + s.random.IntN(2) { // the second frees the key of the first
		marker.SetPredecessor(marker.Checkpoint)
		marker.Number++
		panicOnError(s.checkpoints.getStore().WriteMarker(context.Background(), marker))
		delete(s.archive.objects, formatMarkerKey(marker.MarkerNumber-1)) // as the copy's sweeper does
	}
}

// raceWithCopy ends a run with a copy of the cluster that writes its marker during an attempt. That marker must stay the newest.
func (s *simulation) raceWithCopy() {
	remainingCount, expected := s.random.IntN(60), s.checkpoints.marked.Checkpoint
	awaitsMarkerStep := s.drawChance(0.5)
	if awaitsMarkerStep {
		remainingCount = s.random.IntN(12)
	}
	s.archive.onRequest = func(*process) {
		if awaitsMarkerStep && s.checkpoints.prepared == s.checkpoints.marked {
			return
		}
		if remainingCount--; remainingCount == -1 {
			s.writeMarkerOfCopy()
			expected, _ = s.checkpoints.getStore().FindNewestMarker(context.Background())
		}
	}
	s.waitUntil("the stop of the leader", s.computeConvergenceTimeout(), func() error {
		if s.hasRefusedMarker() {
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

// emptyArchive ends a run with an archive that is unmounted. The leader must not claim it again.
// Only a cycle that has begun may still upload, and only packs.
func (s *simulation) emptyArchive() {
	s.runUntil(s.now + 2*maxLateDelay + s.scenario.limits.sequencer.CheckpointInterval)
	s.waitUntil("the end of the leader's requests", s.computeConvergenceTimeout(), func() error {
		if s.findLeader().machine.(*sequencerMachine).GetStatus().Archive.LagSeconds > 0 || len(s.findLeader().tasks) > 0 {
			return errors.New("the leader still uses the archive")
		}
		return nil
	})
	isInCycle := s.findLeader().machine.(*sequencerMachine).IsWritingCheckpoint()
	s.archive.unmountedObjects, s.archive.objects, s.archive.hasLostObject = s.archive.objects, map[string][]byte{}, true
	s.startBackup()
	s.runUntil(s.now + 2*time.Second)
	for _, key := range slices.Sorted(maps.Keys(s.archive.objects)) {
		if !isInCycle || !strings.HasPrefix(key, "packs/") {
			s.fail("a leader with checkpoint %d wrote %s to an empty archive", s.checkpoints.marked.Number, key)
		}
	}
}

// hasRefusedMarker reports whether a leader has stopped at a marker that it lacks, or has recorded it as lost commits.
func (s *simulation) hasRefusedMarker() bool {
	return s.archive.hasStoppedLeader || slices.ContainsFunc(s.listNodes(cluster.Sequencer), func(p *process) bool {
		return p.machine != nil && strings.Contains(p.machine.GetHealth().Detail, "and the archive has a checkpoint at position")
	})
}

// rollBackWithoutWitness ends a run with every sequencer on an old disk, and every other node down.
// No command may commit while the archive is unreachable, and its marker must then show the loss.
func (s *simulation) rollBackWithoutWitness() {
	sequencers := filterProcesses(s.listMembers(), func(p *process) bool { return p.role == cluster.Sequencer })
	for _, p := range sequencers {
		p.oldStorage, p.oldWitness = p.storage.clone(), p.witness
	}
	for range 2 { // the old disks may have the first checkpoint
		s.startBackup()
		s.waitUntil("a backup after the copy", s.computeConvergenceTimeout(), s.checkArchiveCommands)
	}
	crashProcesses(s.listProcesses()...)
	s.runUntil(s.now + 2*maxLateDelay)
	restart := crashProcesses(sequencers...)
	for _, p := range sequencers {
		p.restoreOldDisk(false)
		p.resetView()
	}
	s.archive.failureRate = 1
	restart()
	for range 20 {
		s.runUntil(s.now + 500*time.Millisecond)
		for _, p := range sequencers {
			p.execute(func() {
				p.machine.(*sequencerMachine).PutTag(&protocol.ControlRequest{Name: "rollback"}, func(err error) {
					if err == nil {
						s.fail("%s has committed a tag after a rollback, without the archive's marker", p.name)
					}
				})
			})
		}
	}
	s.archive.failureRate = 0
	s.waitUntil("the record of the lost commits", s.computeConvergenceTimeout(), func() error {
		if !s.hasRefusedMarker() {
			return errors.New("no sequencer has compared its state with the marker")
		}
		return nil
	})
}
