package ordering

import (
	"testing"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
)

func TestKnownIssueCutWithoutAHashAcceptsAnyRecord(t *testing.T) {
	var resolved []Change
	for _, header := range []string{"published", "other"} {
		m := newSimulation(t, 1, Config{}).machine
		entry := protocol.CutEntry{Log: 1, Segment: 1, Shard: 1, First: 1, Count: 1}
		m.Step(0, 1, &protocol.Cuts{Cuts: []protocol.Cut{{Number: 1, FirstPosition: 1, Entries: []protocol.CutEntry{entry}}}})
		fetched := protocol.HeaderRun{Segment: 1, First: 1, Headers: [][]byte{[]byte(header)}, Hashes: []change.RunningHash{0}}
		m.Step(0, 11, &protocol.Headers{Runs: []protocol.HeaderRun{fetched}})
		resolved = m.TakeChanges(0, resolved, 1<<20)
	}
	knownissue.ExpectFailure(t, len(resolved) < 2, "rebuilds accept only one of two records at a position", len(resolved))
}
