package consensus

import (
	"slices"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// bootstrapIndex is that of the entry which stands for the initial state.
const bootstrapIndex = 1

type peerQuery struct {
	peer  cluster.NodeID
	query protocol.QueryGate
}

func (g *gate) handleQuery(peer cluster.NodeID, query *protocol.QueryGate) {
	if query.FenceTerm != 0 {
		g.mergeIncarnations(protocol.Incarnation{Node: peer, Term: query.FenceTerm, Process: query.Process})
	}
	g.host.raiseTerm(query.FenceTerm)
	others := slices.DeleteFunc(g.outstanding, func(other peerQuery) bool { return other.peer == peer })
	g.outstanding = append(others, peerQuery{peer, *query})
}

// respondToQueries responds to the queries whose term is flushed. Every entry that this
// node accepted in an earlier term is then flushed too.
func (g *gate) respondToQueries() {
	g.outstanding = slices.DeleteFunc(g.outstanding, func(waiting peerQuery) bool {
		isFlushed := g.log.flushedTerm >= waiting.query.FenceTerm
		if isFlushed {
			g.config.send(waiting.peer, g.buildResponse(waiting.query))
		}
		return isFlushed
	})
}

func (g *gate) buildResponse(query protocol.QueryGate) *protocol.GateResponse {
	return &protocol.GateResponse{
		Query:            query,
		Term:             g.log.state.Term,
		Last:             g.log.flushedLast,
		Applied:          g.applied.Entry,
		IsCurrent:        g.isCurrent,
		Membership:       g.applied.Membership,
		Pending:          g.host.listPendingMemberships(),
		BootstrapVersion: g.getBootstrapVersion(),
		BootstrapIDs:     g.config.ListBootstrapIDs(),
		IsOverridden:     g.sharesOverride,
		Origin:           g.getOrigin(),
		Point:            g.config.GetCommitPoint(),
		Incarnations:     g.incarnations,

		IncludesQueryPoint: g.config.IncludesCommitPoint != nil && g.config.IncludesCommitPoint(query.Applied),
	}
}

func (g *gate) getOrigin() protocol.DirectoryOrigin {
	if g.config.GetOrigin == nil {
		return protocol.OriginInPlace
	}
	return g.config.GetOrigin()
}

func (g *gate) getBootstrapVersion() uint32 {
	if g.config.GetBootstrapVersion == nil {
		return 0
	}
	return g.config.GetBootstrapVersion()
}

// isOfAnotherBootstrap tells a new bootstrap from the state of a release without history IDs. Raft would merge their logs.
func (g *gate) isOfAnotherBootstrap(response *protocol.GateResponse) bool {
	return response.Applied.Index != 0 && g.applied.Entry.Index != 0 && response.BootstrapVersion != g.getBootstrapVersion()
}

// admitInitialState refuses a voter whose bootstrap wrote another state. Raft takes all first entries for equal.
func (g *gate) admitInitialState(peer cluster.NodeID, response *protocol.GateResponse) bool {
	g.mismatchedPeers = slices.DeleteFunc(g.mismatchedPeers, func(id cluster.NodeID) bool { return id == peer })
	if response.Applied.Index == 0 || g.applied.Entry.Index == 0 ||
		cluster.GetBootstrapDigest(response.BootstrapIDs) == cluster.GetBootstrapDigest(g.config.ListBootstrapIDs()) {
		return true
	}
	delete(g.responses, peer)
	g.mismatchedPeers, g.needsEvaluation = append(g.mismatchedPeers, peer), true
	g.isBootstrapObsolete = g.isBootstrapObsolete || g.log.flushedLast.Index == bootstrapIndex && response.Applied.Index > bootstrapIndex
	return false
}
