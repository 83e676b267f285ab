package protocol

import (
	"github.com/civet-labs/cutlog/internal/model/change"
)

// MaxWindowHashes exceeds a writer's unacknowledged records, which bound the distance between the two highest tails of its segment.
const MaxWindowHashes = 8192 + 1

// HashWindow holds the running hashes at the consecutive sequences that end with Last.
type HashWindow struct {
	Last   uint64
	Hashes []change.RunningHash
}

// GetFirst returns the sequence of Hashes[0].
func (w *HashWindow) GetFirst() uint64 { return w.Last + 1 - uint64(len(w.Hashes)) }

// FindHash returns the running hash at sequence. Every hash before one of 0 is 0.
func (w *HashWindow) FindHash(sequence uint64) (hash change.RunningHash, isKnown bool) {
	switch {
	case len(w.Hashes) == 0 || sequence > w.Last:
		return 0, false
	case sequence < w.GetFirst():
		return 0, w.Hashes[0] == 0
	}
	return w.Hashes[sequence-w.GetFirst()], true
}

// AppendHashes adds the hashes of the next sequences, and drops those that exceed MaxWindowHashes.
func (w *HashWindow) AppendHashes(hashes ...change.RunningHash) {
	w.Last, w.Hashes = w.Last+uint64(len(hashes)), append(w.Hashes, hashes...)
	w.Hashes = w.Hashes[max(len(w.Hashes)-MaxWindowHashes, 0):]
}

// DropBefore forgets the hashes below sequence, and keeps their capacity.
func (w *HashWindow) DropBefore(sequence uint64) {
	if first := w.GetFirst(); sequence > first {
		w.Hashes = append(w.Hashes[:0], w.Hashes[min(sequence-first, uint64(len(w.Hashes))):]...)
	}
}
