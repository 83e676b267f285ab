package retention

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/content"
	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// storedPart is the content of one put of path, as the file at location has it.
type storedPart struct {
	content.Part
	location, path string
}

// parseLogFile follows docs/formats/logstore.md. It reads every entry, whether or not an index names it.
func parseLogFile(data []byte) (parts []storedPart) {
	const fileHeaderBytes, entryHeaderBytes, linkFlag, blockBytes = 16, 56, 1 << 31, 4 << 10
	for data = data[min(fileHeaderBytes, len(data)):]; len(data) >= entryHeaderBytes; {
		headerBytes, bodyBytes := int(binary.LittleEndian.Uint32(data[24:])&^linkFlag), int(binary.LittleEndian.Uint32(data[28:]))
		start := entryHeaderBytes
		if headerBytes+bodyBytes > 32<<10 {
			start += 4 * ((headerBytes + bodyBytes + blockBytes - 1) / blockBytes)
		}
		var header change.Header
		if start+headerBytes+bodyBytes > len(data) || codec.Decode(data[start:][:headerBytes], &header) != nil {
			break // the file is being written
		}
		data = data[start+headerBytes:]
		for _, put := range header.Operations {
			parts = append(parts, storedPart{Part: content.Part{Encoding: put.Encoding, Data: data[:put.StoredSize]}, path: put.Path})
			data = data[put.StoredSize:]
		}
	}
	return parts
}

// parseTables follows the doc of package slotstore. It reads every table of a file or a pack, whether or not a manifest names it.
func parseTables(t *testing.T, data []byte) (parts []storedPart) {
	const footerMagic, keySuffixBytes = "\xf0\x9f\xaa\xb3\xf0\x9f\xaa\xb3", 9
	for table := range bytes.SplitAfterSeq(data, []byte(footerMagic)) {
		if !bytes.HasSuffix(table, []byte(footerMagic)) {
			break
		}
		reader, err := sstable.NewMemReader(table, sstable.ReaderOptions{})
		require.NoError(t, err)
		iterator, err := reader.NewPointIter(t.Context(), sstable.IterOptions{Upper: []byte{'d'}})
		require.NoError(t, err)
		for pair := iterator.SeekGE([]byte{'c'}, 0); pair != nil; pair = iterator.Next() {
			key, value := pair.K.UserKey, bytes.Clone(pair.InPlaceValue())
			part := storedPart{path: string(key[1 : len(key)-keySuffixBytes])}
			_, baseVersionBytes := binary.Uvarint(value)
			require.NoError(t, codec.Decode(value[baseVersionBytes:], &part.Part))
			parts = append(parts, part)
		}
		require.NoError(t, iterator.Close())
		require.NoError(t, reader.Close())
	}
	return parts
}

// decodeSecret returns the nodes, and the archive, that have secret in their raw bytes or in any content that they store.
// It applies each delta to every version that any of them can decode, and to zeros, which shows its literals.
func (f *fixture) decodeSecret(secret []byte) []string {
	holders, isSaved := map[string]bool{}, map[change.Hash]bool{}
	var parts []storedPart
	visitFiles(f.t, f.Directory, func(location string, data []byte) {
		location, name, _ := strings.Cut(location, "/")
		var found []storedPart
		if strings.HasPrefix(name, "log/") {
			found = parseLogFile(data)
		} else if strings.HasPrefix(name, "slots/") || strings.HasPrefix(name, "packs/") {
			found = parseTables(f.t, data)
		}
		for _, part := range found {
			part.location = location
			parts = append(parts, part)
		}
		if bytes.Contains(data, secret) {
			holders[location] = true
		}
	})
	for published, err := range f.store.ListHistory(f.ctx, client.HistoryFilter{}) {
		require.NoError(f.t, err)
		for _, put := range published.ListPuts() {
			isSaved[put.SHA256] = true
		}
	}
	// A nil base stands for the whole files.
	for bases := [][]byte{nil, make([]byte, 1<<20)}; len(bases) > 0; bases = bases[1:] {
		for _, part := range parts {
			chain := []content.Part{part.Part}
			if part.IsDelta() != (bases[0] != nil) || part.IsTombstone() {
				continue
			} else if part.IsDelta() {
				chain = []content.Part{{Data: bases[0]}, part.Part}
			}
			var decoder content.ChainDecoder
			if err := decoder.ApplyParts(chain, change.MaxFileBytes); err != nil {
				require.True(f.t, part.IsDelta(), "a whole copy of %s in %s does not decode: %v", part.path, part.location, err)
				continue
			}
			decoded := decoder.GetContent()
			if bytes.Contains(decoded, secret) {
				holders[part.location] = true
			}
			if hash := sha256.Sum256(decoded); isSaved[hash] && len(decoded) > 0 {
				isSaved[hash], bases = false, append(bases, decoded)
			}
		}
	}
	return slices.Sorted(maps.Keys(holders))
}
