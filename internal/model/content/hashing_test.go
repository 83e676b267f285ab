package content

import (
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
)

func TestResumedHashEqualsTheWholeHash(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random, base := rand.New(source), Base{}
	drawOffset := func(limit int) int { // near the boundaries of the strides
		return min(max(random.IntN(8)*hashStrideBytes+random.IntN(3)-1, 0), limit)
	}
	for range 2000 {
		inserted := make([]byte, drawOffset(2*hashStrideBytes))
		_, _ = source.Read(inserted)
		start := drawOffset(len(base.Data))
		data := slices.Concat(base.Data[:start], inserted, base.Data[max(start, drawOffset(len(base.Data))):])
		data = data[:min(len(data), 10*hashStrideBytes)]
		sum, states := hashAfterPrefix(base, data)
		require.Equal(t, change.Hash(sha256.Sum256(data)), sum)
		if base = (Base{Data: data, states: states}); random.IntN(10) == 0 {
			base.states = nil
		}
	}
}

func TestSaveResumesFromTheStatesOfItsBasesRead(t *testing.T) {
	cache, data := NewCache(1<<20), make([]byte, 3*hashStrideBytes)
	entry := &change.Entry{Size: uint64(len(data)), SHA256: sha256.Sum256(data)}
	read, err := DecodeBase(entry, Base{}, []Part{{Encoding: change.EncodingRaw, Data: data}})
	require.NoError(t, err)
	// The second state in place of the first shows whether the save hashes the first stride again.
	copy(read.states, read.states[hashStateBytes:2*hashStateBytes])
	read.Description = Description{Version: 1, SHA256: entry.SHA256}
	cache.AddFile("file", read)

	data[hashStrideBytes] = 1
	operation := change.Operation{Path: "file", BaseVersion: 1}
	cache.AppendEncoded(nil, "writer", &operation, data)
	require.Equal(t, change.Hash(sha256.Sum256(slices.Concat(data[:hashStrideBytes], data))), operation.SHA256)
}
