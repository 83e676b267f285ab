package sim

// retentionMutations break the rules for the maximum age and for redactions.
var retentionMutations = []mutation{
	{"retention: a new leader counts its uptime as age", sequencerDirectory + "expiry/controller.go",
		"measuredAt: current.Since", "measuredAt: 0"},
	{"retention: the maximum age is ignored", sequencerDirectory + "expiry/controller.go", "c.findPosition(maxAge),", "c.findPosition(0),"},
	{"retention: an idle cluster does not age", sequencerDirectory + "expiry/controller.go",
		"c.recordAge(min(", "if c.State.LastPosition > c.State.Ages.FindPosition(0) { c.recordAge(min("},
	{"retention: an idle cluster does not age", sequencerDirectory + "expiry/controller.go",
		"samplesPerStep, maxSampleInterval))", "samplesPerStep, maxSampleInterval)) }"},
	{"retention: a redaction keeps the restore points", sequencerDirectory + "state/retention.go",
		"planned.AddPurge(cluster.Purge{Generation: planned.Generation, From: redaction.From})", ""},
	{"retention: a redaction drops the restore points from before its versions", sequencerDirectory + "state/retention.go",
		"From: redaction.From})", "From: 0})"},
	{"retention: a collection drops a redaction of a retained tree", sequencerDirectory + "state/retention.go",
		"planned.FindTree(redaction.From) > redaction.Head", "true"},
	{"retention: a redaction does not wait for the nodes", sequencerDirectory + "checkpoints/holding_nodes.go",
		"Health.PurgedGeneration >= generation", "Health.PurgedGeneration >= 0"},
	{"retention: a redaction does not name a down node", sequencerDirectory + "checkpoints/progress.go",
		"progress.UnpurgedNodes = a.listHoldingNodes(generation)", ""},
}
