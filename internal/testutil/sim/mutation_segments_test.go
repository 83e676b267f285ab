package sim

const replicaDirectory = "server/logserver/replica/"

// segmentMutations break the rules that segmentFaults aim at.
var segmentMutations = []mutation{
	{"loss: only the leader has the mark", sequencingDirectory + "lost_segments.go",
		"closed.leader.isLossProposed = l.propose(&command{kind: commandMarkLost, segment: id}, nil) == nil", "closed.IsLost = true"},
	{"loss: a log with a lost segment opens", sequencingDirectory + "lost_segments.go", "return l.findLostSegment() != nil", "return false"},
	{"loss: a drain trusts the mark", sequencingDirectory + "lost_segments.go", "case len(lost) == 0:", "case true:"},
	{"loss: cut records are anchored at the lost end", replicaDirectory + "segment.go", "case s.IsLost &&", "case false &&"},
	{"loss: a removed replica causes no roll", "access/writer/outcomes.go", "l.checkForRemovedReplica(now)", ""},
	{"loss: a writer continues past a dropped record", "access/writer/ownership.go", "l.Abandon()\n\t\treturn true", "return false"},
	{"frozen: a writer's end needs two holders", sequencingDirectory + "recovery_partial.go",
		"return r.canCommit() &&", "return r.phase == phaseCutting && r.end == end && r.canCommit() &&"},
	{"frozen: any request cuts the end", sequencingDirectory + "recovery_partial.go", "|| s.leader.isEndReplicated", "|| true"},
	{"placement ignores the record's size", sequencingDirectory + "placement.go", "if server.hasSpaceFor(recordBytes) {", "if true {"},
	{"a paused client is abandoned", replicaDirectory + "idle.go", " && !r.mayBePaused(now, s.usedBy)", ""},
	{"roll: suspects are listed under the longer timeout", "access/writer/roll.go",
		"l.roll(now) // first", "defer l.roll(now) // first"},
	{"roll: a fast flush does not lower the timeout", "access/writer/roll.go", "min(l.client.slowFlush, latency)", "l.client.slowFlush + 0"},
}

var damageMutations = []mutation{
	{"recovery trusts a replica that damage has rewound", replicaDirectory + "verify.go", "|| isHashLost", "|| false"},
}

var lastCopyMutations = []mutation{
	{"last copy: a drain drops an uncut prefix", sequencingDirectory + "lost_segments.go", "case proof.UncutRecords > 0:", "case false:"},
	{"last copy: a drain skips a dead server", sequencingDirectory + "lost_segments.go",
		"case len(lost) == 0:", "case len(lost) == 0 || !l.mayReturn(drain.Node):"},
	{"last copy: force ignores a lost segment", sequencingDirectory + "record_verification.go", "GetCommitted()", "GetCutPrefix()"},
	{"last copy: force precedes the recovery", sequencingDirectory + "membership_remove.go", "hasOpenSegment = true", ""},
	{"last copy: force waits for new segments", sequencingDirectory + "membership_remove.go", " && live.Replicas[index].Boot != 0", ""},
	{"last copy: force verifies no record", sequencingDirectory + "record_verification.go",
		"case v.isComplete():\n\t\treturn nil", "case true:\n\t\treturn nil"},
	{"last copy: a verification skips the rest of a range", sequencingDirectory + "record_verification.go",
		"first.First > first.Last {", "true {"},
	{"last copy: damage in a lost end counts", replicaDirectory + "proof.go", "return s != nil && s.IsLost", "return false && s.IsLost"},
	{"last copy: a frozen prefix is not cut", sequencingDirectory + "sweep.go", "l.probeRequestedTail(swept)", ""},
	{"last copy: a probe ignores the record's size", sequencingDirectory + "ownership.go", "probe.RecordBytes", "0"},
}
