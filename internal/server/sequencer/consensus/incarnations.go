package consensus

import (
	"cmp"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// A replaced machine may keep running, and regain its address. Its process passed the gate long ago, but lacks the votes and
// acknowledgements of its replacement. So a fence also records which process is the node, and every Raft message and gate response
// carries the sender's records. A majority has seen each fence, so the replaced process learns of it before it can join a quorum.

// incarnationTable holds the newest known incarnation of each node. It is immutable, because messages share it.
type incarnationTable []protocol.Incarnation

// getIncarnation returns the zero value if t has no entry for node.
func (t incarnationTable) getIncarnation(node cluster.NodeID) protocol.Incarnation {
	if index := slices.IndexFunc(t, func(entry protocol.Incarnation) bool { return entry.Node == node }); index >= 0 {
		return t[index]
	}
	return protocol.Incarnation{}
}

func (g *gate) mergeIncarnations(incarnations ...protocol.Incarnation) {
	for _, offered := range incarnations {
		known := g.incarnations.getIncarnation(offered.Node)
		if cmp.Or(cmp.Compare(offered.Term, known.Term), cmp.Compare(offered.Process, known.Process)) > 0 {
			others := slices.DeleteFunc(slices.Clone(g.incarnations), func(entry protocol.Incarnation) bool { return entry == known })
			g.incarnations = append(others, offered)
		}
	}
}

// isSuperseded reports whether the newest known incarnation of this node is another process.
func (g *gate) isSuperseded() bool {
	return g.incarnations.getIncarnation(g.config.Self).Process != g.processID
}

// hasCurrentResponse does not trust a process that has yet to learn that it is superseded.
func (g *gate) hasCurrentResponse(peer cluster.NodeID) bool {
	response := g.responses[peer]
	return response != nil && response.IsCurrent &&
		incarnationTable(response.Incarnations).getIncarnation(peer).Process == g.incarnations.getIncarnation(peer).Process
}

// renewIncarnations ranks the current responders of the fence round above every earlier process. The tables are only in memory,
// so after a restart of all other voters, only the responder's rival may still know that it once superseded the responder.
func (g *gate) renewIncarnations() {
	for _, known := range g.incarnations {
		if g.hasCurrentResponse(known.Node) {
			g.mergeIncarnations(protocol.Incarnation{Node: known.Node, Term: g.query.FenceTerm, Process: known.Process})
		}
	}
}

// observeIncarnations returns a superseded node to the start gate, where its disk counts as an old one.
func (n *Node) observeIncarnations(incarnations []protocol.Incarnation) {
	g := &n.gate
	if g.mergeIncarnations(incarnations...); g.hasPassed && g.isSuperseded() {
		n.config.Logger.Warn("another process has started as this sequencer; repeating the start gate")
		*g = gate{gateInputs: g.gateInputs, host: g.host, outstanding: g.outstanding, processID: g.processID, incarnations: g.incarnations}
		n.raiseTerm(n.raw.BasicStatus().GetTerm() + 1) // ends a leadership or a campaign
	}
}
