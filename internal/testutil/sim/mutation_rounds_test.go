package sim

// roundMutations break what only a large cluster uses: the standbys, and a control stride above 1.
var roundMutations = []mutation{
	{"a standby resolver never requests a cut", "server/resolver/ordering/requests.go",
		"= false; now >= requests.nextRepeat {", "= false; now >= requests.nextRepeat && !requests.isStandby {"},
	{"a standby aggregator never sends headers", "server/aggregator/aggregation/machine.go",
		"hasStandby: now < m.subscribedUntil[resolver]", "hasStandby: false"},
	{"a standby aggregator never gets headers", "server/logserver/replica/report.go", "r.standbyExpiry = now + round.Lease", ""},
	{"liveness timeouts ignore the control stride", sequencerDirectory + "liveness/tracker.go", "view.ComputeControlStride()", "1"},
}

// stageMutations must fail TestStageWaits.
var stageMutations = []mutation{
	{"a cut does not wait for the other shards", "server/sequencer/cuts/batch.go", "return b.missingCount == 0", "return true"},
	{"a cut never leaves without an expected shard", "server/sequencer/cuts/pacer.go", "= round.BatchTimeout", "= time.Hour"},
	{"log servers flush by their own uptime", "server/logserver/replica/batching.go", "b.config.ClockOffset+b.releaseAt", "b.releaseAt"},
}
