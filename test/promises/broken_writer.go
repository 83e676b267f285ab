package promises

import (
	"crypto/sha256"
	"errors"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// brokenAgentPrefix makes verifyRun read back each of the agent's versions.
const brokenAgentPrefix = "large-broken-"

var errNoReceipt = errors.New("one replica's acknowledgement is no receipt")

func (p *proposal) buildRecord(sequence uint64) protocol.Record {
	header := change.Header{Message: p.message, RequiresPrevious: p.requiresPrevious}
	for index, current := range p.operations {
		built := change.Operation{
			Kind: change.Kind(kindNumbers[current.Kind]), Path: current.getPath(),
			BaseVersion: current.BaseVersion, BaseSequence: current.BaseSequence,
		}
		if content := p.contents[index]; built.Kind == change.Put {
			built.Mode, built.SHA256 = change.Mode(modeNumbers[current.Mode]), sha256.Sum256(content)
			built.Size, built.StoredSize = uint64(len(content)), uint32(len(content))
		}
		header.Operations = append(header.Operations, built)
	}
	record := protocol.Record{Sequence: sequence, Header: codec.Append(nil, &header), Body: slices.Concat(p.contents...)}
	record.Checksum = record.ComputeChecksum()
	return record
}

// newBrokenWriter sends the replicas of a segment different changes to the paths of the correct writers.
// Any of them may be published, so each save is recorded as unknown. The model requires that the choice is permanent.
func (g *generator) newBrokenWriter(agent string) func() {
	writer := g.run.cluster.NewRawWriter()
	return func() {
		if g.sleepUpTo(500 * time.Millisecond); writer.OpenSegment(agent) != nil {
			return
		}
		for offset := range 1 + g.Uint64N(6) {
			sequence, proposals := writer.Segment.First+offset, map[int]*proposal{}
			// Replicas with equal elements get the same change. A divergence is permanent, so the first records have none.
			variants := selectElement(g, [][]int{{0, 0, 0}, {0, 0, 1}, {0, 0, 1}, {0, 0, 1}, {0, 0, 1}, {0, 1, 1}, {0, 1, 2}}[:2+offset]...)
			for _, index := range g.Perm(cluster.ReplicaCount) {
				if proposals[variants[index]] == nil {
					proposals[variants[index]] = g.generateProposal(agent, sequence)
				}
				var err error
				save := g.run.recordDriver("broken", nil).wrapSession(session{save: func(_ uint64, proposed *proposal, _ string) (receipt, error) {
					err = writer.SendRecord(index+int(writer.Segment.ID), proposed.buildRecord(sequence))
					return receipt{}, errNoReceipt
				}}).save
				if _, _ = save(sequence, proposals[variants[index]], "durable"); err != nil { // recorded
					return
				}
				g.sleepUpTo(selectElement(g, time.Millisecond, 100*time.Millisecond))
			}
		}
	}
}
