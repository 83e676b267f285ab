package segments

import (
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// sealResponse is what one boot of a replica has said in one attempt.
type sealResponse struct {
	isReceived, hasMatchingBoot bool
	boot                        protocol.BootID
	tail                        protocol.Prefix
	hashes                      map[uint64]change.RunningHash
}

// addMessage ignores any boot but the first to respond, because another may hold other records.
func (r *sealResponse) addMessage(sealed *protocol.Sealed) {
	if !r.isReceived {
		r.isReceived, r.boot, r.hashes = true, sealed.Boot, map[uint64]change.RunningHash{}
	}
	if sealed.Boot != r.boot {
		return
	}
	if r.hashes[sealed.Tail] = sealed.Hash; sealed.Tail > r.tail.Last {
		r.tail = protocol.Prefix{Last: sealed.Tail, Hash: sealed.Hash}
	}
	for _, probed := range sealed.Probed {
		r.hashes[probed.Last] = probed.Hash
	}
}

// lacksHash reports whether the replica holds sequence, but has not given the hash there. Every hash before one of 0 is 0.
func (r *sealResponse) lacksHash(sequence uint64) bool {
	_, isKnown := r.hashes[sequence]
	return !isKnown && sequence < r.tail.Last && r.tail.Hash != 0
}

func (r *sealResponse) holdsPrefix(prefix protocol.Prefix) bool {
	return r.isReceived && r.tail.Last >= prefix.Last && r.hashes[prefix.Last].Matches(prefix.Hash)
}

// findSharedPrefix bisects for the longest prefix of two replicas that extends known.
// If that needs another hash, it returns the sequence as probe.
func findSharedPrefix(known protocol.Prefix, a, b *sealResponse) (shared protocol.Prefix, probe uint64) {
	high := min(a.tail.Last, b.tail.Last)
	// A correct writer's replicas agree at the shorter tail, so that is compared first.
	for sequence := high; known.Last < high; sequence = high - (high-known.Last)/2 {
		switch {
		case a.lacksHash(sequence) || b.lacksHash(sequence):
			return known, sequence
		case a.hashes[sequence] == b.hashes[sequence]:
			known = protocol.Prefix{Last: sequence, Hash: a.hashes[sequence]}
		default:
			high = sequence - 1
		}
	}
	return known, 0
}

// comparison is the result of compareResponses. The other fields are valid only if probes is empty.
type comparison struct {
	probes []uint64
	// shared is the part of end that two replicas hold.
	end, shared protocol.Prefix
	// isAmbiguous means that replicas hold different records after end. One that has not responded may share either.
	isAmbiguous bool
}

// compareResponses finds the longest prefix that two replicas share. If only one continues it, the end is that one's tail,
// which a replica that is silent or has lost its disk may have shared.
func compareResponses(cut protocol.Prefix, responses *[cluster.ReplicaCount]sealResponse) (result comparison) {
	shared := cut
	for index := range responses {
		prefix, probe := findSharedPrefix(cut, &responses[index], &responses[(index+1)%len(responses)])
		if probe != 0 {
			result.probes = append(result.probes, probe)
		} else if prefix.Last > shared.Last {
			shared = prefix
		}
	}
	var continuations []protocol.Prefix
	for index := range responses {
		if response := &responses[index]; response.tail.Last > shared.Last && (shared == cut || response.holdsPrefix(shared)) {
			continuations = append(continuations, response.tail)
		}
	}
	if result.end, result.shared, result.isAmbiguous = shared, shared, len(continuations) > 1; len(continuations) == 1 {
		result.end = continuations[0]
	}
	return result
}
