package sim

const standbyFile = "server/resolver/ordering/standby.go"

// overloadMutations restore reactions to slowness that add work. TestOverload must catch them.
var overloadMutations = []mutation{
	{"overload: a feed that is 100 ms late has failed", feedDirectory + "sources.go",
		"sender.probedAt+lagAllowance+3*(now-sender.probedAt)", "now+100*time.Millisecond"},
	{"overload: a feed that is 100 ms late has failed", feedDirectory + "sources.go", "t.lag.deadline += silenceTimeout", ""},
	{"overload: a feed that is 100 ms late has failed", feedDirectory + "sources.go", "return t.lag.hasStopped ||", "return true ||"},
	{"overload: a stream moves before its source has stopped", feedDirectory + "sources.go", "return t.lag.hasStopped ||", "return true ||"},
	{"overload: a late record is sent again", "access/writer/replication.go",
		"r.client.sendQuery(now, member.peer, query)", "r.restartSending(member)"},
	{"overload: a writer leaves a shard that is late", "access/writer/roll.go",
		"getSilence(now) >= slownessFactor*timeout", "getSilence(now) >= timeout/slownessFactor"},
	{"overload: a writer leaves an indexer that is late", "access/writer/indexers.go",
		"if w.indexer.isWorseThan(", "if candidate != w.indexer || w.indexer.isWorseThan("},
	{"overload: late outcomes cause no backpressure", "access/writer/admission.go", "if l.lagWindow.size != 0 &&", "if false &&"},
	{"overload: a late aggregator's standby sends headers", standbyFile, " && m.isPrimarySilent(now, probe.segment.shard)", ""},
	{"overload: headers that are on the way are fetched", standbyFile, "return m.computeLateness(now, id)", "return 0"},
}
