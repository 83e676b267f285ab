package sim

const replicaRelayFile, writerRelayFile = "server/logserver/replica/relay.go", "access/writer/append_relay.go"

var relayMutations = []mutation{
	{"a relay acknowledges for a peer", replicaRelayFile, "s.route.tails[index] = max(s.route.tails[index], signed.Tail)",
		`s.route.collected = append(s.route.collected, protocol.RelayedTail{Replica: s.Replicas[(index+1)%3].Node, SignedTail: signed})
		s.route.tails[index], s.route.tails[(index+1)%3] = signed.Tail, signed.Tail`},
	{"a query leaves the acknowledgements to the relay", "server/logserver/replica/lookup.go",
		"r.acknowledger.setRoute(s, 0, s.route.sequence)", ""},
}

// relayLoadMutations must fail a test of append_relay_test.go.
var relayLoadMutations = []mutation{
	{"a relay passes on each acknowledgement alone", replicaRelayFile, "s.route.computeQuorumTail() > s.route.quorumTail", "true"},
	{"a relay forwards each record alone", replicaRelayFile, "now >= q.sendAt {", "true {"},
	{"records that wait in a relay's batches are pulled", "server/logserver/replica/segment.go", "r.peers.getRelayDelay(now)", "0"},
	{"a relay that reaches no peer stays in use", writerRelayFile, " && now >= candidate.suspendedUntil", ""},
	{"a slow relay keeps its writers", writerRelayFile, "delay := candidate.getRelayDelay(now)", "delay := time.Duration(0)"},
	{"a late relay has the timeout of a direct record", writerRelayFile, "max(minRelayTimeout, ", "max(failoverTimeout, "},
}
