package sim

// historyMutations break the rules that keep the nodes of an earlier bootstrap out, or those that let the first history ID spread.
var historyMutations = []mutation{
	{"a node without a history ID accepts data", "server/node/history_rule.go",
		"return isCallOf(message, protocol.GetCommittedView.ID)", "return true"},
	{"nodes of two histories exchange data", "server/node/history_rule.go",
		"return senderHistoryID == receiverHistoryID\n", "return true\n"},
	{"one voter gives a node its history ID", "model/cluster/holder.go",
		"offered, hasOffered := h.offeredHistoryIDs[voter]\n\t\treturn hasOffered && offered == view.HistoryID",
		"member, _ := view.FindNode(source); return member.Role == Sequencer && !member.Spare"},
	{"a sequencer ignores the history ID in its log", "server/sequencer/sequencing/history.go",
		"case m.hasUnappliedHistoryID(offered.HistoryID):", "case false:"},
	// Either rule suffices after a bootstrap. Only the state of an earlier release has no bootstrap IDs.
	{"a sequencer ignores the history ID in its log", "server/sequencer/sequencing/history.go",
		"return slices.Contains(offered.BootstrapIDs, id)", "return false"},
	{"voters on copies wait for no member", "server/sequencer/sequencing/takeover.go", "if !hasCopy ||", "if true || !hasCopy ||"},
	{"the leader ignores what the other nodes have seen", "server/sequencer/sequencing/witnesses.go",
		"var missing string\n", "var missing string; if id != 0 { return missing }\n"},
	{"copies of every directory continue the history", "server/sequencer/sequencing/takeover.go",
		"return replacedCount >= inPlaceCount,", "return false,"},
	{"a history does not record its voters' bootstrap IDs", "server/sequencer/sequencing/history.go",
		"view.BootstrapIDs = mergeSorted(view.BootstrapIDs, l.peerBootstrapIDs)", "view.BootstrapIDs = nil"},
	{"a joining voter counts in the majority that gives a node its view", "server/sequencer/sequencing/membership.go",
		"proposed.view.JoiningVoters = l.listJoiningVoters(proposed.view)", ""},
}
