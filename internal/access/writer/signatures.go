package writer

import (
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// signature is one replica's protocol.SignedTail at one record.
type signature struct {
	isReceived bool
	hash       change.RunningHash
	mac        [8]byte
}

// signatures is indexed like protocol.Segment.Replicas. A record is durable once two have the same hash.
type signatures [cluster.ReplicaCount]signature

// addSignature returns how many replicas have signed the same hash, this one included, and how many another.
func (s *signatures) addSignature(replicaIndex int, signed protocol.SignedTail) (agreeingCount, differingCount int) {
	s[replicaIndex] = signature{true, signed.Hash, signed.MAC}
	for _, other := range s {
		if other.isReceived && other.hash == signed.Hash {
			agreeingCount++
		} else if other.isReceived {
			differingCount++
		}
	}
	return agreeingCount, differingCount
}
