package content

import (
	"crypto/sha256"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
)

func TestBaseOfASlowEditOutlastsOtherEdits(t *testing.T) {
	const fileBytes = 8 << 10
	cache, random := NewCache(64*fileBytes), rand.NewChaCha8([32]byte{})
	readFile := func(version uint64) []byte {
		data := make([]byte, fileBytes)
		_, _ = random.Read(data)
		cache.AddFile(&change.Entry{Path: "file", Version: version, SHA256: sha256.Sum256(data)}, data)
		return data
	}
	saveEdit := func(version uint64, data []byte) change.Encoding {
		operation := change.Operation{Path: "file", BaseVersion: version}
		data[0]++
		cache.AppendEncoded(nil, "agent", &operation, data)
		return operation.Encoding
	}
	slow := readFile(1)
	for version := uint64(2); version < 100; version++ {
		saveEdit(version, readFile(version))
	}
	require.Equal(t, change.EncodingBaseDelta, saveEdit(1, slow))
}
