package sim

// idleAgentMutations forget something about an agent that has left the memory.
var idleAgentMutations = []mutation{
	{"idle: a resolver forgets a last sequence", "server/resolver/logtable/table.go",
		"stored[id%pageLength] = logs[id]", "stored[id%pageLength] = cmp.Or(stored[id%pageLength], logs[id])"},
	{"idle: a resolver forgets that a change applied", "server/resolver/logtable/table.go", "c.Bool(&l.Applied)", ""},
	{"idle: a resolver denies an agent that is on its disk", "server/resolver/recent/table.go", "run.IsUnknown = !t.isComplete", ""},
}
