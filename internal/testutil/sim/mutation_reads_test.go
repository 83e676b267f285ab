package sim

const (
	feedDirectory     = "server/indexer/feed/"
	outcomesDirectory = "server/indexer/outcomes/delivery/"
	feedFailoverFile  = feedDirectory + "failover.go"
	feedSourceFile    = "server/resolver/feedsource/machine.go"
	headQueryFile     = "server/indexer/headquery/machine.go"
)

// readMutations break the rules of the feed, slot moves, outcomes and head queries.
var readMutations = []mutation{
	{"feed: a new slot starts at the head", feedDirectory + "slots.go",
		"(slot), change.Head{})", "(slot), m.streams[protocol.LiveLane].head)"},
	{"feed: a repeated message is appended again", feedDirectory + "stream.go",
		"case next.After == current.head:", "case next.Through.Position >= current.head.Position:"},
	{"feed: a lost message is not requested again", feedFailoverFile, "} else if hasLoss {", "} else if false {"},
	{"feed: a copy counts as current", feedDirectory + "copies.go",
		"getHead(slot))", "m.streams[protocol.LiveLane].head)"},
	{"feed: a message of an earlier slot set is accepted", feedDirectory + "stream.go", "current.firstID <= message.Stream &&",
		"current.firstID-1 <= message.Stream &&"},
	{"feed: a source omits rows for an indexer that is behind", feedSourceFile,
		"m.builder.addBatch(m.recent[index])",
		"m.builder.addBatch(m.recent[index]); if len(s.unacknowledged) > 2 { m.builder.rows.selected = nil }"},
	{"feed: a resolver waits out a lost indexer's lease", feedSourceFile, "s := &w.streams[lane]\n\tif s.sent",
		"for _, other := range m.watchers { if gap := w.expiry - other.expiry; gap > time.Second/10 && gap < time.Second { return } }\n" +
			"s := &w.streams[lane]\n\tif s.sent"},
	{"feed: outcomes wait for a slow disk", feedDirectory + "stream.go", "(lane == protocol.LiveLane || m.config", "(m.config"},
	{"feed: a stream stays with a silent resolver", feedFailoverFile,
		"m.moveStream(now, s, next.id, cmp.Or(s.former, s.source))", "_ = cmp.Or(s.former)"},
	{"move: an old owner advances a slot without its rows", feedDirectory + "watches.go",
		"Slots: current.slots,", "Slots: current.slots.Intersect(m.slots.assigned),"},
	{"move: an old owner keeps its slots", feedDirectory + "slots.go", "if now < m.slots.dropTime {", "if now >= 0 {"},
	{"move: slots move on one proof", sequencerDirectory + "reconcile/groups.go",
		"len(awaited) > 0 || !slices.ContainsFunc(proved", "len(awaited) > 0 && !slices.ContainsFunc(proved"},
	{"move: no indexer substitutes for lost resolvers", sequencerDirectory + "reconcile/controller.go",
		"c.resolvers.reconcileSubstitutes()", ""},
	{"move: a drain waits for a lost group", sequencerDirectory + "reconcile/groups.go", "g.redirectMoves(view.Groups); ", ""},
	{"move: lost slots wait for a lost indexer", sequencerDirectory + "reconcile/groups.go", "g.commitLostSlots(groups, group)", ""},
	{"move: a proof ignores the position", feedDirectory + "machine.go", "GetReadableSlots(message.Position)", "GetReadableSlots(0)"},
	{"move: an indexer joins on health reports", sequencerDirectory + "reconcile/groups.go",
		"g.readProofs.partitionByProof(group.Joining, group.Slots)", "partitionNodes(group.Joining, g.Peers.IsResponsive)"},
	{"move: an indexer is removed on health reports", sequencerDirectory + "reconcile/drain.go",
		" d.groups.describeGroupWait(drain.Node),", ""},
	{"move: a resolver takes over without the history", sequencerDirectory + "reconcile/read_proofs.go",
		" && proof.Position >= p.position", ""},
	{"outcomes: an incomplete outcome is sent", outcomesDirectory + "machine.go", "case protocol.LacksConflicts(outcome):", "case false:"},
	{"outcomes: other groups' slots are not polled", outcomesDirectory + "machine.go",
		"m.addMissingSlots(m.watchedSlots.Subtract(slots), after)", ""},
	{"outcomes: a lost subscription is not repeated", "access/writer/outcomes.go", "status.Next == 0 || ", ""},
	{"outcomes: an overwritten receipt is served", "server/resolver/recent/table.go", " && t.position-position < t.capacity", ""},
	{"outcomes: a lookup ignores that its cursor has moved", outcomesDirectory + "lookups.go",
		"served, lookup.Cursors[index].Next,", "served, served.Next,"},
	{"outcomes: one group has every resolver", "model/cluster/resolver.go", "embeddedResolverCount = 3", "embeddedResolverCount = 2"},
	{"outcomes: one group has every resolver", "model/cluster/resolver.go", "len(groupIndexes) == 1", "false"},
	{"head: a leader that reaches no indexer does not yield", sequencerDirectory + "sequencing/yield.go",
		"(group.Members), 1)", "(group.Members), 0)"},
	{"head: a reader joins the query in flight", headQueryFile, "m.requested = m.started + 1", "m.requested = m.finished + 1"},
	{"head: the response to an earlier query counts", headQueryFile, " && response.Nonce == m.nonceBase+m.started", ""},
}
