package sequencing

import (
	"fmt"
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

// promoteResolvers lists the added resolvers that have proved their history. The first ones
// stop the indexers' embedded resolvers, so they wait until they are as redundant as those.
func (l *leader) promoteResolvers() {
	current := l.state.view
	listed := current.ListResolvers()
	active, spares := partitionNodes(current.ListNodes(cluster.Resolver), func(id cluster.NodeID) bool { return slices.Contains(listed, id) })
	proved, _ := partitionNodes(spares, l.hasProvedHistory)
	isRedundant := len(current.ListHosts(proved)) >= min(len(current.ListHosts(listed)), cluster.MinGroupHostCount)
	if len(proved) == 0 || len(active) == 0 && !isRedundant {
		return
	}
	view := l.cloneNextView()
	for _, id := range proved {
		view.Nodes[findNodeIndex(view, id)].Spare = false
	}
	_ = l.proposeView(&command{kind: commandSetView, view: view}, func(error) {}) // the next check repeats a refused proposal
}

// reconcileSubstitutes makes a running indexer resolve when all resolvers are lost. Otherwise no indexer
// could catch up, and so none could prove that it replaces them. It ends that on proofs of the regular resolvers.
func (l *leader) reconcileSubstitutes() {
	current := l.state.view
	var substitutes []cluster.NodeID
	if added := l.chooseSubstitute(); added != 0 {
		substitutes = append(slices.Clone(current.SubstituteResolvers), added)
	} else if len(current.SubstituteResolvers) == 0 || !l.haveRegularResolversProved(current) {
		return
	}
	view := l.cloneNextView()
	view.SubstituteResolvers = substitutes
	_ = l.proposeView(&command{kind: commandSetView, view: view}, func(error) {}) // the next check repeats a refused proposal
}

// chooseSubstitute returns the newest running indexer if all resolvers have been down for longDownTimeout, and otherwise 0.
func (l *leader) chooseSubstitute() cluster.NodeID {
	mayResolve := func(id cluster.NodeID) bool { return !l.isDown(id) || l.now-l.getPeer(id).lastSeen < longDownTimeout }
	if slices.ContainsFunc(l.state.view.ListResolvers(), mayResolve) {
		return 0
	}
	for _, id := range slices.Backward(listRemainingNodes(l.state.view, cluster.Indexer)) {
		if l.isReachable(id) {
			return id
		}
	}
	return 0
}

// retainResolvers makes substitutes of the indexers that would stop resolving in next without proofs from the others.
// The embedded resolvers depend on the groups and the drains, so any change of the view can displace one.
func (l *leader) retainResolvers(next *cluster.View) {
	remaining := next.ListResolvers()
	displaced := slices.DeleteFunc(l.state.view.ListResolvers(), func(id cluster.NodeID) bool {
		node, _ := next.FindNode(id)
		return node.Removed || slices.Contains(remaining, id)
	})
	if len(displaced) > 0 && !l.haveRegularResolversProved(next) {
		next.SubstituteResolvers = slices.Concat(next.SubstituteResolvers, displaced)
	}
}

func (l *leader) haveRegularResolversProved(view *cluster.View) bool {
	regular := l.excludeDraining(view.ListRegularResolvers())
	proved, _ := partitionNodes(regular, l.hasProvedHistory)
	return len(proved) > 0 && l.areAsRedundant(proved, regular)
}

// describeResolverWait returns "" if the outcomes do not depend on the draining node.
func (l *leader) describeResolverWait(leaving cluster.NodeID) string {
	resolvers := l.state.view.ListResolvers()
	if !slices.Contains(resolvers, leaving) {
		return ""
	}
	successors := l.excludeDraining(resolvers)
	proved, awaited := partitionNodes(successors, l.hasProvedHistory)
	if l.canSucceed(leaving, proved, successors) {
		return ""
	}
	var waits []string
	for _, id := range awaited {
		waits = append(waits, fmt.Sprintf("%s (at position %d)", l.getNodeName(id), l.readProofs.histories[id].Position))
	}
	return strings.Join(waits, ", ") + " to resolve the history"
}
