package sim

// hashMutations break the rules that keep a broken writer from harming others.
var hashMutations = []mutation{
	{"hashes: the body is not hashed", "server/logserver/replica/hash.go", "{record.Header, record.Body}", "{record.Header}"},
	{"hashes: earlier records are not hashed", "server/logserver/replica/hash.go", "uint64(previous))", "0)"},
	{"hashes: an aggregator only counts tails", "server/aggregator/aggregation/aggregator.go",
		"if hash == otherHash {", "if true || hash == otherHash {"},
	{"hashes: two different signatures prove an end", sequencerDirectory + "segments/ownership_end.go",
		"signedCounts[signed.Hash]++; signedCounts[signed.Hash]", "signedCounts[0]++; signedCounts[0]"},
	{"hashes: recovery compares no records", sequencerDirectory + "segments/recovery_comparison.go",
		"case a.hashes[sequence] == b.hashes[sequence]:", "case true:"},
	{"hashes: an ambiguous recovery does not wait", sequencerDirectory + "segments/recovery.go",
		"case result.isAmbiguous &&", "case false &&"},
	{"hashes: a cut at the end has the requested hash", sequencerDirectory + "state/state.go",
		"return s.GetCommitted()", "return protocol.Prefix{Last: s.End, Hash: tail.Hash}"},
	{"hashes: a replica ignores the committed hash", "server/logserver/replica/verify.go",
		"if heldHash.Matches(", "if true || heldHash.Matches("},
	{"hashes: a replica ignores anchors", "server/logserver/replica/verify.go", "if anchor.Hash == 0 {", "if true {"},
	{"hashes: a replica is overwritten to match any peer", "server/logserver/replica/pull.go",
		"run.Anchor.Hash != 0 && (s.Closed || run.Anchor == s.GetCommitted()) && ", ""},
	{"hashes: a replica waits for a differing peer's records", "server/logserver/replica/pull.go", "s.divergedPeers |= p.getBit()", ""},
}
