package reconcile

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/server/sequencer/controller"
)

// resolverReconciler decides which nodes resolve.
type resolverReconciler struct {
	*controller.Term
	proposer   *ViewProposer
	readProofs *readProofs
	guard      *copyGuard
	// isolatedSince has the resolvers for which isIsolated held at the last check. It may be nil.
	isolatedSince map[cluster.NodeID]time.Duration
}

// promoteResolvers lists the added resolvers that have proved their history. The first ones
// stop the indexers' embedded resolvers, so they wait until they are as redundant as those.
func (r *resolverReconciler) promoteResolvers() {
	current := r.State.View
	listed := current.ListResolvers()
	active, spares := partitionNodes(current.ListNodes(cluster.Resolver), func(id cluster.NodeID) bool { return slices.Contains(listed, id) })
	spares = slices.DeleteFunc(spares, func(id cluster.NodeID) bool {
		return slices.Contains(current.ReserveResolvers, id) || current.IsDraining(id)
	})
	proved, _ := partitionNodes(spares, r.readProofs.hasProvedHistory)
	isRedundant := len(current.ListHosts(proved)) >= min(len(current.ListHosts(listed)), cluster.MinGroupHostCount)
	if len(proved) == 0 ||
		len(active) == 0 && (!isRedundant || r.guard.describeWait(abandonment{stopsEmbeddedResolvers: true}, cluster.Resolver) != "") {
		return
	}
	view := r.State.CloneNextView()
	for _, id := range proved {
		view.Nodes[findNodeIndex(view, id)].Spare = false
	}
	r.proposer.proposeStep(view)
}

func (p *readProofs) haveRegularResolversProved(view *cluster.View) bool {
	regular := p.State.ExcludeDraining(view.ListRegularResolvers())
	proved, _ := partitionNodes(regular, p.hasProvedHistory)
	return len(proved) > 0 && p.areAsRedundant(proved, regular)
}

// describeResolverWait returns "" if the outcomes do not depend on the draining node.
func (r *resolverReconciler) describeResolverWait(leaving cluster.NodeID) string {
	resolvers := r.State.View.ListResolvers()
	if !slices.Contains(resolvers, leaving) {
		return ""
	}
	successors := r.State.ExcludeDraining(resolvers)
	proved, awaited := partitionNodes(successors, r.readProofs.hasProvedHistory)
	if r.readProofs.canSucceed(leaving, proved, successors) {
		return ""
	}
	var waits []string
	for _, id := range awaited {
		waits = append(waits, fmt.Sprintf("%s (at position %d)", r.GetNodeName(id), r.readProofs.histories[id].Position))
	}
	return strings.Join(waits, ", ") + " to resolve the history"
}
