package content

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/codec"
)

func TestChainDecodesFromEveryCachedVersion(t *testing.T) {
	data := bytes.Repeat([]byte("a line of text\n"), 1000)
	stored, encoding := appendWholeFile(nil, data)
	versions, parts := [][]byte{nil, data}, []Part{{Encoding: encoding, Data: stored}}
	for !IsChainTooLong(parts) {
		target := fmt.Appendf(bytes.Clone(data), "edit %d\n", len(parts))
		stored := codec.Append(nil, &baseDelta{size: uint64(len(target)), instructions: appendInstructions(nil, data, target, math.MaxInt)})
		data, versions, parts = target, append(versions, target), append(parts, Part{Encoding: change.EncodingBaseDelta, Data: stored})
	}
	entry := &change.Entry{Size: uint64(len(data)), SHA256: sha256.Sum256(data)}
	for index, cached := range versions {
		original := bytes.Clone(cached)
		decoded, err := DecodeParts(entry, cached, parts[index:])
		require.NoError(t, err)
		require.Equal(t, data, decoded)
		decoded[0]++
		require.Equal(t, original, cached)
	}
	whole, err := Flatten(entry, parts)
	require.NoError(t, err)
	require.EqualValues(t, len(parts)-1, whole.ReplacedChain.DeltaCount)
	_, err = DecodeParts(entry, nil, []Part{whole})
	require.NoError(t, err)
	_, err = DecodeParts(entry, nil, parts[1:])
	require.Error(t, err)
	_, err = DecodeParts(entry, versions[1], nil)
	require.Error(t, err)
}
