package sim

const replicaDirectory = "server/logserver/replica/"

// segmentMutations break the rules that segmentFaults aim at.
var segmentMutations = []mutation{
	{"loss: only the leader has the mark", sequencerDirectory + "segments/loss.go",
		"getProgress(closed).isLossProposed = s.Propose(&state.Command{Kind: state.CommandMarkLost, Segment: id}, nil) == nil",
		"closed.IsLost, _ = true, state.CommandMarkLost"},
	{"loss: a log with a lost segment opens", sequencerDirectory + "state/logs.go", "return l.FindLostSegment() != nil", "return false"},
	{"loss: a drain trusts the mark", sequencerDirectory + "reconcile/drain_shard.go", "case len(lost) == 0:", "case true:"},
	{"loss: cut records are anchored at the lost end", replicaDirectory + "segment.go", "case s.IsLost &&", "case false &&"},
	{"loss: a removed replica causes no roll", "access/writer/outcomes.go", "l.checkForRemovedReplica(now)", ""},
	{"loss: a writer continues past a dropped record", "access/writer/ownership.go", "l.Abandon()\n\t\treturn true", "return false"},
	{"frozen: a writer's end needs two holders", sequencerDirectory + "segments/recovery_partial.go",
		"return r.canCommit() &&", "return r.phase == phaseCutting && r.end == end && r.canCommit() &&"},
	{"frozen: any request cuts the end", sequencerDirectory + "segments/recovery_partial.go", "|| getProgress(s).isEndReplicated", "|| true"},
	{"placement ignores the record's size", sequencerDirectory + "segments/placement.go", "if server.HasSpaceFor(recordBytes) {", "if true {"},
	{"a paused client is abandoned", replicaDirectory + "idle.go", " && !r.mayBePaused(now, s.usedBy)", ""},
	{"roll: suspects are listed under the longer timeout", "access/writer/roll.go",
		"l.roll(now) // first", "defer l.roll(now) // first"},
	{"roll: a fast flush does not lower the timeout", "access/writer/roll.go", "min(l.client.slowFlush, latency)", "l.client.slowFlush + 0"},
}

var damageMutations = []mutation{
	{"recovery trusts a replica that damage has rewound", replicaDirectory + "verify.go", "|| isHashLost", "|| false"},
}

var lastCopyMutations = []mutation{
	{"last copy: a drain drops an uncut prefix", sequencerDirectory + "reconcile/drain_shard.go",
		"case proof.UncutRecords > 0:", "case false:"},
	{"last copy: a drain skips a dead server", sequencerDirectory + "reconcile/drain_shard.go",
		"case len(lost) == 0:", "case len(lost) == 0 || d.Now-d.Peers.GetPeer(drain.Node).LastSeen >= 10e9:"},
	{"last copy: force ignores a lost segment", sequencerDirectory + "reconcile/record_verification.go",
		"listed.GetCommitted()", "listed.GetCutPrefix()"},
	{"last copy: force precedes the recovery", sequencerDirectory + "segments/removal.go", "hasOpenSegment = true", ""},
	{"last copy: force waits for new segments", sequencerDirectory + "segments/removal.go", " && live.Replicas[index].Boot != 0", ""},
	{"last copy: force verifies no record", sequencerDirectory + "reconcile/record_verification.go",
		"case v.isComplete():\n\t\tif", "case true:\n\t\tif"},
	{"last copy: a verification skips the rest of a range", sequencerDirectory + "reconcile/record_verification.go",
		"first.First > first.Last {", "true {"},
	{"last copy: damage in a lost end counts", replicaDirectory + "proof.go", "return s != nil && s.IsLost", "return false && s.IsLost"},
	{"last copy: a frozen prefix is not cut", sequencerDirectory + "segments/sweep.go", "s.recoverer.probeRequestedTail(swept)", ""},
	{"last copy: a probe ignores the record's size", sequencerDirectory + "segments/ownership.go", "probe.RecordBytes", "0"},
}
