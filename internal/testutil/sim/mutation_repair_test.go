package sim

// repairMutations break the rules of zones and of repair.
var repairMutations = []mutation{
	{"a misplaced member stays", sequencerDirectory + "reconcile/repair.go", "if !found || !r.isSettled(view, set) {", "if true || !found {"},
	{"the status ignores zones", sequencerDirectory + "reconcile/repair.go", "if !found || !r.isSettled(view, set) {", "if true || !found {"},
	{"the status ignores zones", sequencerDirectory + "status/tolerance.go", "view.CountZones() >= cluster.MinZoneCount", "false"},
	{"the choice of a spare ignores zones", sequencerDirectory + "reconcile/spares.go", "len(view.ListNodesInZone(peers, node.Zone))", "0"},
	{"a replaced node does not rejoin", sequencerDirectory + "reconcile/addition.go",
		"view.DeleteReplacement(node.ID)\n\t\tappendNode(view, node)", "view.DeleteReplacement(node.ID)"},
	{"a spare indexer waits for a resolver", sequencerDirectory + "reconcile/spares.go", "if node.Role == cluster.Indexer {", "if false {"},
	{"a dead group keeps its slots", sequencerDirectory + "reconcile/repair.go",
		"if len(peers) == 0 {", "if len(peers) == 0 {\nreturn false\n} else if false {"},
	{"a dead spare stays", sequencerDirectory + "reconcile/repair.go", "case view.IsReserve(node):", "case false:"},
	{"a shard is retired before its checkpoint", sequencerDirectory + "state/view.go",
		"return s.NewestSegments[shard] <=", "return true || 0 <="},
	{"a degraded shard stays", sequencerDirectory + "reconcile/retirement.go", "if !r.mayRetireShards() {", "if true {"},
	{"a full disk is no failure", sequencerDirectory + "reconcile/repair.go", "peer.Health.DiskNearlyFull && node.Role", "false && node.Role"},
	{"a sole survivor is not copied", sequencerDirectory + "reconcile/repair.go", "if isHealthy {", "if true {"},
	{"a sole survivor's copies close its segments", sequencerDirectory + "segments/recovery.go",
		"if !r.responses[index].holdsPrefix(r.end) && !c.State.IsRemoved(replica.Node) {",
		"if !r.responses[index].holdsPrefix(r.end) && !c.State.IsRemoved(replica.Node) && !c.State.View.IsReplaced(replica.Node) {"},
	{"a sole survivor's copies close its segments", sequencerDirectory + "segments/sweep.go",
		"matchingUpCount >= cluster.Quorum || downCount == 0", "matchingUpCount >= 1 || downCount == 0"},
	{"a node that flaps is trusted", sequencerDirectory + "reconcile/repair_budget.go", "b.failureCounts[node.Name]++", ""},
}

// scriptedRepairMutations need sequences that the seeds reach rarely or never.
var scriptedRepairMutations = []mutation{
	{"groups ignore zones", "model/cluster/zone.go", `d.usesZones && node.Zone != ""`, "false"},
	{"a group with one member stays", sequencerDirectory + "reconcile/repair.go", "return isSmallLoss &&", "return false && isSmallLoss &&"},
	{"a retired shard gets no successor", sequencerDirectory + "reconcile/retirement.go", "plan.view.RetiredShards.Count++", ""},
	{"a shard is retired without a check of the archive", sequencerDirectory + "reconcile/retirement.go",
		`r.guard.describeWait(abandonment{retiredShard: shard.ID}, cluster.LogServer) != ""`, "false"},
	{"a shard is retired after a listing", sequencerDirectory + "reconcile/copy_guard.go", " || planned.retiredShard != 0", ""},
	{"a shard is retired despite a damaged archive", sequencerDirectory + "reconcile/copy_guard.go",
		"case g.State.Damage.HoldsTrimming():", "case false:"},
}
