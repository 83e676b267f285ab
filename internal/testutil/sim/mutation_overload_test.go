package sim

import "github.com/civet-labs/cutlog/internal/model/cluster"

const standbyFile, feedSourcesFile = "server/resolver/ordering/standby.go", feedDirectory + "sources.go"

// overloadMutations restore reactions to slowness that add work. TestOverload must catch them when the role is slow.
var overloadMutations = map[cluster.Role][]mutation{
	cluster.Indexer: {
		{"overload: a feed that is 100 ms late has failed", feedSourcesFile,
			"sender.probedAt+lagAllowance+3*(now-sender.probedAt)", "now+100*time.Millisecond"},
		{"overload: a feed that is 100 ms late has failed", feedSourcesFile, "t.lag.deadline += silenceTimeout", ""},
		{"overload: a feed that is 100 ms late has failed", feedSourcesFile, "t.lag.hasStopped ||", "t.lag.isStopping ||"},
		{"overload: a stream moves before its source has stopped", feedSourcesFile, "t.lag.hasStopped ||", "t.lag.isStopping ||"},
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
		{"overload: headers that are on the way are fetched", standbyFile, "return m.computeLateness(now, id)", "return 0"},
	},
	cluster.Aggregator: {
		{"overload: a late aggregator's standby sends headers", standbyFile, " && m.isPrimarySilent(now, probe.segment.shard)", ""},
	},
}
