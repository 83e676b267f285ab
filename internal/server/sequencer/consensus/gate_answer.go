package consensus

import (
	"slices"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

type peerQuery struct {
	peer  cluster.NodeID
	query protocol.QueryGate
}

func (n *Node) handleGateQuery(peer cluster.NodeID, query *protocol.QueryGate) {
	n.raiseTerm(query.FenceTerm)
	others := slices.DeleteFunc(n.gate.unanswered, func(other peerQuery) bool { return other.peer == peer })
	n.gate.unanswered = append(others, peerQuery{peer, *query})
}

// answerQueries answers the queries whose term is flushed. Every entry that this
// node accepted in an earlier term is then flushed too.
func (n *Node) answerQueries() {
	n.gate.unanswered = slices.DeleteFunc(n.gate.unanswered, func(waiting peerQuery) bool {
		isFlushed := n.log.flushedTerm >= waiting.query.FenceTerm
		if isFlushed {
			n.send(waiting.peer, n.buildAnswer(waiting.query))
		}
		return isFlushed
	})
}

func (n *Node) buildAnswer(query protocol.QueryGate) *protocol.AnswerGate {
	return &protocol.AnswerGate{
		Query:      query,
		Term:       n.log.state.term,
		Last:       n.log.flushedLast,
		Applied:    n.applied.entry,
		IsCurrent:  n.gate.isCurrent,
		Membership: n.applied.membership,
		Pending:    n.listPendingMemberships(),
	}
}
