package resolver

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/platform/cputime"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/resolver/block"
	"github.com/civet-labs/cutlog/internal/server/resolver/feedsource"
	"github.com/civet-labs/cutlog/internal/server/resolver/ordering"
	"github.com/civet-labs/cutlog/internal/server/resolver/rule"
)

// editGenerator makes single edits that all apply.
type editGenerator struct {
	random    *rand.Rand
	position  uint64
	versions  [2_000_000]uint64
	sequences [4000]uint64
}

func (g *editGenerator) generateEdit(file int) ordering.Change {
	log, path := g.random.IntN(len(g.sequences)), fmt.Sprintf("project%d/package%d/internal/source_file_%d.go", file/50_000, file/50, file%50)
	header := change.Header{Operations: []change.Operation{{Kind: change.Put, Path: path, BaseVersion: g.versions[file]}}}
	g.position++
	g.versions[file], g.sequences[log] = g.position, g.sequences[log]+1
	return ordering.Change{Log: protocol.LogID(log), Agent: "agent-0000", Sequence: g.sequences[log], Header: codec.Append(nil, &header)}
}

// BenchmarkPipeline times a change from its header to its block and its rows, among 2 million files.
func BenchmarkPipeline(b *testing.B) {
	generator, p := &editGenerator{random: rand.New(rand.NewPCG(0, 0))}, &pipeline{state: rule.New(rule.Seed{1, 2})}
	for file := range generator.versions {
		p.resolveChanges([]ordering.Change{generator.generateEdit(file)}, func(*block.Block) {})
	}
	for _, changesPerCut := range []int{20, 1000, 20_000} {
		b.Run(fmt.Sprint(changesPerCut, " changes per cut"), func(b *testing.B) {
			changes := make([]ordering.Change, b.N)
			for index := range changes {
				changes[index] = generator.generateEdit(generator.random.IntN(len(generator.versions)))
			}
			var batches feedsource.BatchBuilder
			byteCount, startTime := 0, cputime.GetProcessTime()
			b.ResetTimer()
			for cut := range slices.Chunk(changes, changesPerCut) {
				p.resolveChanges(cut, func(resolved *block.Block) {
					byteCount += len(resolved.Encode().Data)
					batches.BuildBatch(resolved)
				})
			}
			b.ReportMetric(float64(cputime.GetProcessTime()-startTime)/float64(b.N), "cpu-ns/op")
			b.ReportMetric(float64(byteCount)/float64(b.N), "history-bytes/op")
			require.True(b, p.state.GetLog(changes[b.N-1].Log).Applied)
		})
	}
}
