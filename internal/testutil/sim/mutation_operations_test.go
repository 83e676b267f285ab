package sim

// operationMutations break the rules of membership, status, failover, paging and conflicts.
var operationMutations = []mutation{
	{"recovery ignores a draining replica", "server/sequencer/liveness.go",
		"return node.Removed", "return node.Removed || m.state.view.IsDraining(id)"},
	{"a removal closes no segment first", "server/sequencer/drain_shard.go", "if !live.Closed && live.Shard", "if false && live.Shard"},
	{"a removal closes no segment first", "server/logserver/proof.go", "|| s.Closed && s.loaded", "|| !s.Closed || s.loaded"},
	{"a log server is removed on health reports", "server/sequencer/drain.go", "return l.describeShardWait(drain)", `return ""`},
	{"a removal accepts an incomplete proof", "server/sequencer/drain_shard.go", "case !proof.IsComplete(drain.LastSegment):", "case false:"},
	{"a voter is removed on health reports", "server/sequencer/drain.go", "return l.describeVoterWait(drain.Node)", `return ""`},
	{"a voter leaves Raft and the view in one entry", "server/sequencer/drain.go", "case isProved && isVoter:\n\t\t\tl.removeVoter(drain.Node)",
		"case isVoter:\n\t\t\tl.finishDrain(drain.Node)"},
	{"paging pauses for segments ahead of its cursor", "server/logserver/health.go", "if s.Closed && !isListed {", "if false {"},
	{"a short page counts as the last", "server/sequencer/segment_query.go", "lastListed >= m.state.newestSegments[shard]", "lastListed >= 0"},
	{"the status omits degraded segments", "server/sequencer/status_tolerance.go", "server.boot != replica.Boot &&", "false &&"},
	{"a writer's end is trusted", "server/sequencer/ownership_end.go", "signedCount >= cluster.Quorum", "true"},
	{"one signature proves an end", "server/sequencer/ownership_end.go", "signedCount >= cluster.Quorum", "signedCount >= 1"},
	{"a leader that is cut off does not yield", "server/sequencer/yield.go", "l.node.TransferLeadershipTo(from)", ""},
	{"a leader misses a one-way partition", "server/sequencer/yield.go", " && !observed.isUnacknowledged", ""},
	{"a node hears only from the sequencers that it knows", "server/node/heartbeats.go",
		"return includesVoterMajority(", "return true || includesVoterMajority("},
	{"a node hears only from the sequencers that it knows", "server/sequencer/view_delivery.go",
		"view.Version == 0 || self.Spare", "true || self.Spare"},
	{"log servers never bypass the aggregators", "server/logserver/report.go", "if !repeated || ", "if true || !repeated || "},
	{"base_sequence matches another agent's change", "server/resolver/rule/parsed.go", "current.getLog() == log && ", ""},
	{"requires_previous is ignored", "server/resolver/rule/resolver.go", "case parsed.Header.RequiresPrevious &&", "case false &&"},
	{"a file may replace a directory", "server/resolver/rule/directories.go", "fileCount > 0 || parent.isBlocked", "parent.isBlocked"},
}
