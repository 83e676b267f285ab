package change

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/bits"
)

// Hash is a SHA-256 value or a tree digest. Its text form is hex.
type Hash [sha256.Size]byte

// hashInputCapacity keeps the hash input of a typical change on the stack.
const hashInputCapacity = 256

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(h)) {
		return fmt.Errorf("hash has %d hex digits, expected %d", len(text), hex.EncodedLen(len(h)))
	}
	_, err := hex.Decode(h[:], text)
	return err
}

func appendString(input []byte, text string) []byte {
	return append(binary.AppendUvarint(input, uint64(len(text))), text...)
}

// ComputeRequestDigest hashes what the agent asked for. It omits the time, the epoch and
// the content encodings, which differ between retries of one change.
func (h *Header) ComputeRequestDigest() Hash {
	hasher := sha256.New()
	input := append(make([]byte, 0, hashInputCapacity), 0)
	if h.RequiresPrevious {
		input[0] = 1
	}
	input = appendString(input, h.Message)
	for index := range h.Operations {
		operation := &h.Operations[index]
		input = appendString(append(input, byte(operation.Kind)), operation.Path)
		input = binary.AppendUvarint(input, operation.BaseVersion)
		input = binary.AppendUvarint(input, operation.BaseSequence)
		if operation.Kind == Put {
			input = append(append(input, byte(operation.Mode)), operation.SHA256[:]...)
		}
		// Growing one input for all operations would copy megabytes without preemption (journal/isolation.md).
		hasher.Write(input)
		input = input[:0]
	}
	hasher.Write(input)
	return Hash(hasher.Sum(input[:0]))
}

// ExtendHistoryHash returns the history hash after one more change. The hash at
// position 0 is zero, and so is the request digest of an invalid change.
func ExtendHistoryHash(previous Hash, agent string, sequence uint64, status Status, requestDigest Hash) Hash {
	input := appendString(append(make([]byte, 0, hashInputCapacity), previous[:]...), agent)
	input = append(binary.AppendUvarint(input, sequence), byte(status))
	return sha256.Sum256(append(input, requestDigest[:]...))
}

// HashEntry returns one file's term of the tree digest. The digest is the sum
// of the terms as big-endian integers, modulo 2^256; the empty tree's is zero.
func HashEntry(path string, mode Mode, content Hash) Hash {
	input := append(append(make([]byte, 0, hashInputCapacity), byte(mode)), content[:]...)
	return sha256.Sum256(append(input, path...))
}

// Add returns the tree digest h with term added.
func (h Hash) Add(term Hash) Hash { return combineWords(h, term, bits.Add64) }

// Subtract returns the tree digest h with term removed.
func (h Hash) Subtract(term Hash) Hash { return combineWords(h, term, bits.Sub64) }

func combineWords(left, right Hash, combine func(x, y, carry uint64) (uint64, uint64)) (result Hash) {
	var word, carry uint64
	for offset := len(result) - 8; offset >= 0; offset -= 8 {
		word, carry = combine(binary.BigEndian.Uint64(left[offset:]), binary.BigEndian.Uint64(right[offset:]), carry)
		binary.BigEndian.PutUint64(result[offset:], word)
	}
	return result
}
