package sim

import "github.com/civet-labs/cutlog/internal/model/cluster"

const standbyFile = "server/resolver/ordering/standby.go"

// aggregatorPauseMutations must fail TestPauseOfAnAggregator.
var aggregatorPauseMutations = []mutation{
	{"a resumed aggregator forwards its backlog of headers", standbyFile, "{UsesStandby: true}", "{}"},
}

// overloadMutations restore reactions to slowness that add work. TestOverload must catch them when the role is slow.
var overloadMutations = map[cluster.Role][]mutation{
	cluster.Indexer: {
		{"overload: a feed that is 100 ms late has failed", feedFailoverFile,
			"s.heardAt + lagAllowance + 2*s.roundTrip", "s.heardAt + 100*time.Millisecond"},
		{"overload: a feed that is 100 ms late has failed", feedFailoverFile, "current.probedAt >= deadline", "now >= deadline"},
		{"overload: a backlog counts as the source's lag", feedFailoverFile,
			"isAhead && current.probedAt >= deadline", "isAhead && now >= deadline"},
		{"overload: a writer leaves an indexer that is late", "access/writer/indexers.go",
			"if w.indexer.isWorseThan(", "if candidate != w.indexer || w.indexer.isWorseThan("},
	},
	cluster.LogServer: {
		{"overload: a late record is sent again", "access/writer/replication.go",
			"r.client.sendQuery(now, member.peer, query)", "r.restartSending(member)"},
		{"overload: a writer leaves a shard that is late", "access/writer/roll.go",
			"getSilence(now) >= slownessFactor*timeout", "getSilence(now) >= timeout/slownessFactor"},
	},
	cluster.Resolver: {
		{"overload: late outcomes cause no backpressure", "access/writer/admission.go", "if l.lagWindow.size != 0 &&", "if false &&"},
		{"overload: headers that are on the way are fetched", standbyFile, "const slownessFactor = 8", "const slownessFactor = 0"},
	},
	cluster.Aggregator: {
		{"overload: a late aggregator's standby sends headers", standbyFile, "m.isPrimarySilent(now, probe.segment.shard)", "true"},
	},
}
