package sim

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/civet-labs/cutlog/internal/access/writer"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/resolver/ordering"
)

// save is one change that a client submitted.
type save struct {
	agent    string
	sequence uint64
	header   change.Header
	record   protocol.Record
	// seenPosition is the highest position that was published when it was submitted.
	seenPosition uint64
	position     uint64 // 0 until published
}

func (s *save) String() string {
	return fmt.Sprintf("%s (%s, sequence %d)", s.header.Message, s.agent, s.sequence)
}

type publishedChange struct {
	ordering.Change
	historyHash change.Hash
	status      change.Status
}

type owner struct{ epoch, generation uint64 }

type modelFile struct {
	version uint64
	content change.Hash
}

// observer holds the reference history, and fails the run at the first
// disagreement with it. It shares no state with the machines.
type observer struct {
	simulation *simulation
	// saves is keyed by message, which is unique.
	saves        map[string]*save
	acknowledged []*save
	// maxAcknowledged and lastPublished are sequences, by agent.
	maxAcknowledged, lastPublished map[string]uint64
	owners                         map[string]owner
	openedEpochs                   map[string]bool
	cuts                           map[uint64][]byte
	history                        []publishedChange
	files                          map[string]modelFile
}

func newObserver(s *simulation) observer {
	return observer{
		simulation: s, saves: map[string]*save{}, maxAcknowledged: map[string]uint64{}, lastPublished: map[string]uint64{},
		owners: map[string]owner{}, openedEpochs: map[string]bool{}, cuts: map[uint64][]byte{}, files: map[string]modelFile{},
	}
}

// observeMessage checks that no sequencer ever changes a cut.
func (o *observer) observeMessage(from *process, message protocol.Message) {
	if cuts, ok := message.(*protocol.Cuts); ok {
		for index := range cuts.Cuts {
			cut := &cuts.Cuts[index]
			encoded := codec.Append(nil, cut)
			if first, seen := o.cuts[cut.Number]; seen && !bytes.Equal(first, encoded) {
				o.simulation.fail("%s changed cut %d to %+v", from.name, cut.Number, *cut)
			}
			o.cuts[cut.Number] = encoded
		}
	}
}

func (o *observer) observeSubmission(submitted *save) {
	submitted.seenPosition = uint64(len(o.history))
	o.saves[submitted.header.Message] = submitted
}

func (o *observer) observeOpen(log *writer.Log, request *openRequest) {
	agent, opened := log.GetAgent(), owner{log.GetEpoch(), log.GetGeneration()}
	if log.GetNextSequence() < request.minNextSequence {
		o.simulation.fail("%s opened at sequence %d, but sequence %d was acknowledged", agent, log.GetNextSequence(), request.minNextSequence-1)
	}
	if key := fmt.Sprint(agent, " epoch ", opened.epoch); !request.isTakeover {
		if o.openedEpochs[key] {
			o.simulation.fail("two opens returned %s", key)
		}
		o.openedEpochs[key] = true
	}
	if opened.generation > o.owners[agent].generation {
		o.owners[agent] = opened
	}
}

// observeAcknowledgement checks that a majority has flushed the record, or did before a disk was lost.
func (o *observer) observeAcknowledgement(acknowledged *save, segment protocol.SegmentID) {
	copyCount, lostCount := 0, 0
	for _, p := range o.simulation.listNodes(cluster.LogServer) {
		if storage, hasDisk := p.storage.(logStorage); hasDisk && storage.holdsRecord(segment, acknowledged.sequence) {
			copyCount++
		} else if p.hasLostDisk {
			lostCount = 1
		}
	}
	if copyCount+lostCount < cluster.Quorum {
		o.simulation.fail("%s was acknowledged with %d flushed copies", acknowledged, copyCount)
	}
	o.acknowledged = append(o.acknowledged, acknowledged)
	o.maxAcknowledged[acknowledged.agent] = max(o.maxAcknowledged[acknowledged.agent], acknowledged.sequence)
}

func (o *observer) observeOutcome(resolved *save, outcome change.Outcome) {
	if resolved.position == 0 || outcome.Position != resolved.position || outcome.Status != o.history[resolved.position-1].status {
		o.simulation.fail("%s got the outcome %+v, but its position is %d", resolved, outcome, resolved.position)
	}
}

// observeChange takes each change that any indexer resolves.
func (o *observer) observeChange(indexer *process, next ordering.Change, result *change.Published) {
	agent := result.Agent
	if next.Position <= uint64(len(o.history)) {
		if first := o.history[next.Position-1]; first.historyHash != result.HistoryHash {
			o.simulation.fail("%s has %+v at position %d, but another indexer had %+v", indexer.name, next, next.Position, first.Change)
		}
		return
	}
	published := o.saves[result.Message]
	switch {
	case published == nil || published.agent != agent || published.sequence != next.Sequence:
		o.simulation.fail("position %d holds %q as %s, sequence %d, which nobody submitted", next.Position, result.Message, agent, next.Sequence)
	case next.Position != uint64(len(o.history))+1 || result.Position != next.Position:
		o.simulation.fail("%s resolved position %d after position %d", indexer.name, next.Position, len(o.history))
	case next.Sequence != o.lastPublished[agent]+1:
		o.simulation.fail("%s is published after sequence %d", published, o.lastPublished[agent])
	case next.Position <= published.seenPosition:
		o.simulation.fail("%s has position %d, but was submitted after position %d", published, next.Position, published.seenPosition)
	default:
		published.position, o.lastPublished[agent] = next.Position, next.Sequence
		o.history = append(o.history, publishedChange{next, result.HistoryHash, result.Status})
		o.applyToModel(published, result)
	}
}

// applyToModel checks the winner, and the tree at the new position.
func (o *observer) applyToModel(published *save, result *change.Published) {
	operations, expectedStatus := published.header.Operations, change.StatusConflict
	if !slices.ContainsFunc(operations, func(operation change.Operation) bool { return o.files[operation.Path].version != operation.BaseVersion }) {
		expectedStatus = change.StatusApplied
		for _, operation := range operations {
			o.files[operation.Path] = modelFile{published.position, operation.SHA256}
		}
	}
	var expectedDigest change.Hash
	for path, file := range o.files {
		expectedDigest = expectedDigest.Add(change.HashEntry(path, change.ModeFile, file.content))
	}
	if result.Status != expectedStatus || result.TreeDigest != expectedDigest {
		o.simulation.fail("%s has status %s and tree %s, expected %s and %s", published, result.Status, result.TreeDigest, expectedStatus, expectedDigest)
	}
}
