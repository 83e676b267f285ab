package sim

const idleLogsFile = sequencerDirectory + "state/idle_logs.go"

// idleAgentMutations forget something about an agent that has left the memory.
var idleAgentMutations = []mutation{
	{"idle: a sequencer forgets an epoch", idleLogsFile, "log := lookup.row.Log\n", "log := lookup.row.Log\nlog.Epoch = 0\n"},
	{"idle: a sequencer forgets a next sequence", idleLogsFile, "log := lookup.row.Log\n", "log := lookup.row.Log\nlog.Last = nil\n"},
	{"idle: a lookup outlasts an eviction", idleLogsFile, " || lookup.evictionCount != s.EvictionCount", ""},
	{"idle: a log with a live segment is evicted", idleLogsFile, "log == nil || len(log.Live) > 0", "log == nil"},
	{"idle: a resolver forgets a last sequence", "server/resolver/logtable/table.go",
		"stored[id%pageLength] = logs[id]", "stored[id%pageLength] = cmp.Or(stored[id%pageLength], logs[id])"},
	{"idle: a resolver forgets that a change applied", "server/resolver/logtable/table.go", "flags |= appliedFlag", ""},
	{"idle: a resolver denies an agent that is on its disk", "server/resolver/recent/table.go", "run.IsUnknown = !t.agents.isComplete", ""},
}

// idleArchiveMutations need an archive.
var idleArchiveMutations = []mutation{
	{"idle: a checkpoint omits the agents that are evicted during it", idleLogsFile,
		"makeKey(prefixEvictedLog, number+1)", "[]byte{prefixLog}"},
	{"idle: a merge omits the agents of an earlier file", sequencerDirectory + "checkpoints/evicted_logs.go",
		"(merged.Slots)), merged.First,", "(merged.Slots)), first,"},
}
