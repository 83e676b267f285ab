package reconcile

import (
	"cmp"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/server/sequencer/liveness"
)

// isolationTimeout outlasts the reports of broken links that a node's return leaves behind. It is scaled by the control stride.
const isolationTimeout = 5 * time.Second

// reconcileSubstitutes makes a running indexer resolve when all resolvers are lost or isolated. Otherwise no indexer
// could catch up, and so none could prove that it replaces them. It ends that on proofs of the regular resolvers, outside a hold.
func (r *resolverReconciler) reconcileSubstitutes() {
	current := r.State.View
	var substitutes []cluster.NodeID
	if added := r.chooseSubstitute(); added != 0 {
		substitutes = append(slices.Clone(current.SubstituteResolvers), added)
	} else if len(current.SubstituteResolvers) == 0 || r.State.HoldsTrimming() || !r.readProofs.haveRegularResolversProved(current) ||
		!slices.ContainsFunc(current.ListRegularResolvers(), func(id cluster.NodeID) bool { return !r.Peers.IsDown(id) && !r.isIsolated(id) }) {
		return
	}
	view := r.State.CloneNextView()
	view.SubstituteResolvers = substitutes
	r.proposer.proposeStep(view)
}

// chooseSubstitute returns 0 unless each resolver has been down for LongDownTimeout, or isolated for
// isolationTimeout. It then returns the newest running indexer that reaches every shard.
func (r *resolverReconciler) chooseSubstitute() cluster.NodeID {
	view, mayResolve := r.State.View, false
	resolvers := view.ListResolvers()
	isolatedSince := map[cluster.NodeID]time.Duration{}
	for _, id := range resolvers {
		isLost := r.Peers.IsDown(id) && r.Now-r.Peers.GetPeer(id).LastSeen >= liveness.LongDownTimeout
		if r.isIsolated(id) {
			isolatedSince[id] = cmp.Or(r.isolatedSince[id], r.Now)
			isLost = r.Now-isolatedSince[id] >= r.Peers.ScaleTimeout(isolationTimeout)
		}
		mayResolve = mayResolve || !isLost
	}
	r.isolatedSince = isolatedSince
	if mayResolve {
		return 0
	}
	for _, id := range slices.Backward(listRemainingNodes(view, cluster.Indexer)) {
		missesShard := slices.ContainsFunc(view.Shards, func(shard cluster.Shard) bool { return r.isCutOffFrom(id, shard.Members[:]) })
		if r.Peers.IsReachable(id) && !missesShard && !slices.Contains(resolvers, id) {
			return id
		}
	}
	return 0
}

// isIsolated reports whether a resolver that reaches the leader can feed no indexer, or gets no tails of some shard.
func (r *resolverReconciler) isIsolated(resolver cluster.NodeID) bool {
	view := r.State.View
	if r.Peers.IsDown(resolver) {
		return false
	}
	return r.isCutOffFrom(resolver, view.ListActiveNodes(cluster.Indexer)) || slices.ContainsFunc(view.Shards, func(shard cluster.Shard) bool {
		isResolver := func(id cluster.NodeID) bool { node, _ := view.FindNode(id); return node.Role != cluster.Aggregator }
		return r.isCutOffFrom(resolver, shard.Members[:]) &&
			r.isCutOffFrom(resolver, append(slices.DeleteFunc(view.ListAggregators(shard.ID), isResolver), shard.Members[:]...))
	})
}

// isCutOffFrom reports whether some of peers run, and the probes between source and each of those fail in a direction.
func (r *resolverReconciler) isCutOffFrom(source cluster.NodeID, peers []cluster.NodeID) (isCutOff bool) {
	hasFailedProbe := func(from, to cluster.NodeID) bool {
		return slices.Contains(r.Peers.GetPeer(from).Health.UnreachablePeers.ToSlice(), to)
	}
	for _, peer := range peers {
		if r.Peers.IsReachable(peer) {
			if isCutOff = hasFailedProbe(source, peer) || hasFailedProbe(peer, source); !isCutOff {
				return false
			}
		}
	}
	return isCutOff
}
