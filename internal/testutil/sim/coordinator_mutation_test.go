package sim

const coordinatorDirectory = "access/save/coordinator/"

// coordinatorMutations break the rules for retries, lookups and ownership.
var coordinatorMutations = []mutation{
	{"retry: an equal change of a later epoch counts", coordinatorDirectory + "submit.go", "state.Epoch > c.Epoch", "false"},
	{"retry: the digest is ignored", coordinatorDirectory + "submit.go", "state.Digest != c.Digest", "false"},
	{"retry: an implicit save claims an equal change", coordinatorDirectory + "submit.go",
		"state.Segment == 0 || state.Segment > c.Writer.Log.GetSegmentID()", "state.Digest != c.Digest"},
	{"retry: an unconfirmed writer refuses", coordinatorDirectory + "submit.go", "case !b.isConfirmed:", "case false:"},
	{"retry: a refusal does not wait for recovery", coordinatorDirectory + "lookup.go", "l.needsHeader() && log.Recovering", "false"},
	{"lookup: one replica proves absence", coordinatorDirectory + "lookup.go", "Replicas) >= cluster.Quorum", "Replicas) >= 1"},
	{"lookup: a restarted replica proves absence", coordinatorDirectory + "lookup.go",
		" || tail.Boot != l.openSegment.Replicas[index].Boot", ""},
	{"lookup: an unacknowledged record is durable", coordinatorDirectory + "lookup.go",
		"sequence <= w.Log.GetDurableSequence()", "sequence < w.Log.GetNextSequence()"},
	{"lookup: a closed segment has no end", coordinatorDirectory + "lookup.go", " && (!state.Closed || l.Sequence <= state.End)", ""},
	{"lookup: a cut change is reported as durable", coordinatorDirectory + "lookup.go", " && !l.isCut && (", " && ("},
	{"lookup: a durable receipt needs no proof", coordinatorDirectory + "lookup.go", "len(l.listUncheckedIndexers()) == 0", "true"},
	{"lookup: the leader skips ReadIndex", sequencerDirectory + "segments/catalog.go",
		"c.logQueryCount++\n\tc.Raft.ReadIndex(", "c.logQueryCount++\n\tfunc(done func(error)) { done(nil) }("},
	{"routing: a duplicate overturns a refusal", coordinatorDirectory + "forwarding.go",
		"m.delayedForwards.Contains(message.Nonce)", "false"},
	{"routing: a later epoch appends a save", coordinatorDirectory + "routing.go", "GetEpoch() == c.Epoch", "GetEpoch() >= c.Epoch"},
	{"routing: a superseded writer releases before its end", sequencerDirectory + "segments/ownership.go",
		"request.Kind = state.CommandClose", "request.Kind, request.End = state.CommandClose, 0"},
	{"routing: a proxy forwards a save", coordinatorDirectory + "routing.go", "case !m.config.IsProxy && owner", "case owner"},
	{"routing: a silent owner keeps its logs", coordinatorDirectory + "liveness.go", "now-p.silentSince >= probeTimeout", "false"},
	{"routing: an owner that is cut off keeps its logs", coordinatorDirectory + "liveness.go",
		"m.config.Connectivity.IsBetterThan(report.Connectivity)", "false"},
}
