package segments

import (
	"math/rand/v2"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

// chooseWithAffinity is choosePlacement by rendezvous hashing with bounded loads, so the leader keeps nothing about a writer.
// The bound is within that of findOverloadedShard, which would otherwise move the segments again.
func (p *Placer) chooseWithAffinity(affinity uint64, avoided []cluster.NodeID, recordBytes uint64) (best placement, found bool) {
	if best, found = p.choosePlacement(avoided, recordBytes); !found || affinity == 0 {
		return best, found
	}
	computeRank := func(shard cluster.ShardID) uint64 { return rand.NewPCG(affinity, uint64(shard)).Uint64() }
	loadLimit := best.load + max(best.load/4, minImbalance) - 1
	for _, shard := range p.State.View.Shards {
		candidate := placement{shard: shard.ID, load: p.computeLoad(shard.ID)}
		if candidate.load < loadLimit && p.weights.slow[shard.ID] == 0 && computeRank(shard.ID) > computeRank(best.shard) &&
			p.rateCandidate(&candidate, shard, avoided, recordBytes) && candidate.trustedCount == best.trustedCount {
			best = candidate
		}
	}
	return best, true
}
