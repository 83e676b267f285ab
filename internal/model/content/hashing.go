package content

import (
	"crypto/sha256"
	"encoding"
	"hash"

	"github.com/civet-labs/cutlog/internal/model/change"
)

// hashStrideBytes is the distance between two hashStates, which then take 3% of a file's memory.
const hashStrideBytes = 4 << 10

// hashStates concatenates the states of SHA-256 after each hashStrideBytes of a file. It is never modified.
type hashStates []byte

type resumableHash interface {
	hash.Hash
	encoding.BinaryAppender
	encoding.BinaryUnmarshaler
}

var hashStateBytes = len(mustConstruct(sha256.New().(resumableHash).AppendBinary(nil)))

// hashAfterPrefix returns the SHA-256 of data, without hashing again the prefix that data shares with base.
func hashAfterPrefix(base Base, data []byte) (sum change.Hash, states hashStates) {
	if len(data) < hashStrideBytes {
		return sha256.Sum256(data), nil
	}
	digest := sha256.New().(resumableHash)
	states = make(hashStates, 0, len(data)/hashStrideBytes*hashStateBytes)
	sharedCount := min(countCommonPrefix(base.Data, data)/hashStrideBytes, len(base.states)/hashStateBytes)
	if sharedCount > 0 {
		states = append(states, base.states[:sharedCount*hashStateBytes]...)
		digest = mustConstruct(digest, digest.UnmarshalBinary(states[len(states)-hashStateBytes:]))
	}
	for data = data[sharedCount*hashStrideBytes:]; len(data) >= hashStrideBytes; data = data[hashStrideBytes:] {
		digest.Write(data[:hashStrideBytes])
		states = mustConstruct(digest.AppendBinary(states))
	}
	digest.Write(data)
	return change.Hash(digest.Sum(nil)), states
}
