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
