package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/logserver/logstore"
	"github.com/civet-labs/cutlog/internal/server/sequencer/sequencing"
)

// This file has the operator's redactions and maximum ages. The model of an indexer has no content;
// the model tests of package slotstore cover the tombstones and the re-encoded deltas.

const (
	redactionPath    archivePath = "redaction"
	unpurgedNodePath archivePath = "redaction with a node down"
	maxAgePath       archivePath = "collection by age"
)

// setMaxAge may fail, and is then not repeated.
func (s *simulation) setMaxAge() {
	leader, request := s.findLeader(), &protocol.MaxAgeRequest{Seconds: drawElement(s, []uint64{0, 0, 1, 3, 8})}
	leader.execute(func() { leader.machine.(*sequencerMachine).SetMaxAge(request, func(*cluster.Retention, error) {}) })
}

// checkExpiry requires that only gc, or an age above the maximum, moves the oldest position.
func (s *simulation) checkExpiry(previous, next *cluster.Retention) {
	if next.Generation != previous.Generation+1 || next.Oldest <= max(previous.Oldest, s.maxCollectedPosition) {
		return
	}
	if next.MaxAgeSeconds == 0 {
		s.fail("position %d expired without a request", next.Oldest-1)
	}
	s.countPath(maxAgePath)
	minAge := time.Duration(float64(next.MaxAgeSeconds) * float64(time.Second) / (1 + s.scenario.clockSpread/2))
	// A position that no resolver has reached yet has no known save.
	age := time.Duration(-1)
	for _, submitted := range s.observer.saves {
		if submitted.position == next.Oldest {
			age = max(age, s.now-submitted.submitTime)
		}
	}
	if 0 <= age && age < minAge {
		s.fail("position %d became the oldest %v after its submission, with a maximum age of %d s", next.Oldest, age, next.MaxAgeSeconds)
	}
}

// checkMaxAge requires that an idle cluster with a maximum age ends with only its head.
func (s *simulation) checkMaxAge() error {
	if retention, head := s.newestView.Retention, s.observer.getHead(); retention.MaxAgeSeconds != 0 && max(retention.Oldest, 1) < head {
		return fmt.Errorf("the oldest position is %d of %d, with a maximum age of %d s", retention.Oldest, head, retention.MaxAgeSeconds)
	}
	return nil
}

// startRedaction redacts one position. No client reads its path.
func (s *simulation) startRedaction() {
	head := s.observer.getHead()
	if head == 0 {
		return
	}
	position := head - s.random.Uint64N(min(head, 20))
	request := &protocol.RedactionRequest{Redaction: cluster.Redaction{Path: "secret", From: position, Through: position, Head: head}}
	s.points.recordPurge(position)
	redacted, generation := s.observer.history[position-1], uint64(0)
	disks := map[*process]logStorage{}
	for _, p := range s.listMembers() {
		if storage, isLogServer := p.storage.(logStorage); isLogServer && p.shard == redacted.Shard {
			disks[p] = storage
		}
	}
	if s.newestView.Retention.Redactions.Contains("secret", position) {
		clear(disks) // a server may have got an old disk since that redaction
	}
	s.pollLeader(func(leader *sequencing.Machine, finish func()) {
		if generation == 0 {
			leader.StartRedaction(request, func(retention *cluster.Retention, err error) {
				if err == nil && generation == 0 {
					generation = retention.Generation
				}
			})
			return
		}
		leader.PollCollection(&protocol.ProgressRequest{Goal: generation}, func(progress *protocol.Progress, err error) {
			if s.log("redact: %+v, %v", progress, err); err == nil && progress.WaitsFor == "" {
				s.checkRedactedArchive(position, generation)
				s.checkRedactedLogs(redacted, progress.UnpurgedNodes, disks)
				finish()
			}
		})
	})
}

// checkRedactedArchive requires that no restore point has the position from before the redaction, and that readers still learn of it.
func (s *simulation) checkRedactedArchive(position, generation uint64) {
	s.countPath(redactionPath)
	retention := s.newestView.Retention
	if retention.FindTree(position) == position && !retention.Redactions.Contains("secret", position) {
		s.fail("the tree at position %d is retained, but its redaction is not: %+v", position, retention)
	}
	for _, redaction := range retention.Redactions {
		if redaction.From == position {
			generation = min(generation, redaction.Generation) // an earlier request has committed it
		}
	}
	for _, point := range s.points.marker.ListRestorable() {
		if point.Head.Position >= position && point.CollectedGeneration < generation && retention.Redactions.Contains("secret", position) {
			s.fail("the redaction of position %d returned, but checkpoint %d is restorable", position, point.Number)
		}
	}
}

// checkRedactedLogs skips a server whose disk was replaced meanwhile, which the leader learns only from its next heartbeat.
func (s *simulation) checkRedactedLogs(redacted publishedChange, unpurged []cluster.Node, disks map[*process]logStorage) {
	for _, p := range s.listMembers() {
		storage, isLogServer := p.storage.(logStorage)
		if !isLogServer || storage != disks[p] {
			continue
		}
		if slices.ContainsFunc(unpurged, func(node cluster.Node) bool { return node.Name == p.name }) {
			s.countPath(unpurgedNodePath)
		} else if _, err := storage.ReadRecord(redacted.Segment, redacted.Sequence); err == nil || errors.Is(err, logstore.ErrDamaged) {
			s.fail("the redaction of position %d returned without naming %s, which holds the record", redacted.Position, p.name)
		}
	}
}
