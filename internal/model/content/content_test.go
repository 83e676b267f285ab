package content

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/testutil/contenttest"
)

// recordStore stands in for the log servers: record bodies by sequence.
type recordStore struct {
	encoder *Encoder
	bodies  [][]byte
}

func newRecordStore() *recordStore {
	return &recordStore{encoder: NewEncoder(NewCache(processCacheBytes))}
}

func (s *recordStore) appendRecord(path string, data []byte) (change.Entry, func()) {
	const otherFile = "other file"
	operation := change.Operation{Path: path}
	body, candidate := s.encoder.AppendEncoded([]byte(otherFile), &operation, data)
	s.bodies = append(s.bodies, body)
	locator := change.Locator{
		Shard: 1, Segment: 1, Sequence: uint64(len(s.bodies)),
		Offset: uint32(len(otherFile)), Length: operation.StoredSize, Encoding: operation.Encoding,
	}
	entry := change.Entry{Path: path, Size: operation.Size, SHA256: operation.SHA256, Locator: locator}
	return entry, func() { candidate.MarkDurable(1, 1, locator.Sequence) }
}

func (s *recordStore) saveFile(path string, data []byte) change.Entry {
	entry, markDurable := s.appendRecord(path, data)
	markDurable()
	return entry
}

func (s *recordStore) fetchParts(t testing.TB, entry change.Entry) (chain []change.Locator, parts [][]byte) {
	fetchPart := func(l change.Locator) []byte { return s.bodies[l.Sequence-1][l.Offset : l.Offset+l.Length] }
	chain, err := ListChain(&entry, fetchPart(entry.Locator))
	require.NoError(t, err)
	chain = append(chain, entry.Locator)
	for _, locator := range chain {
		parts = append(parts, fetchPart(locator))
	}
	return chain, parts
}

func (s *recordStore) requireContent(t testing.TB, entry change.Entry, expected []byte) {
	chain, parts := s.fetchParts(t, entry)
	data, err := Decode(&entry, chain, parts)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, data))
	require.LessOrEqual(t, uint64(entry.Locator.Length), entry.Size)
	require.LessOrEqual(t, len(chain), targetChainLength+1)
}

func generateRandomBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func TestSmallEditsOfSourceFilesAverageUnder3KB(t *testing.T) {
	store := newRecordStore()
	var storedBytes, saveCount uint32
	for index, versions := range contenttest.GenerateVersions(contenttest.LoadSourceFiles(t, 10), 51) {
		for _, data := range versions {
			entry := store.saveFile(fmt.Sprint(index), data)
			store.requireContent(t, entry, data)
			storedBytes, saveCount = storedBytes+entry.Locator.Length, saveCount+1
		}
	}
	require.Less(t, storedBytes/saveCount, uint32(3000))
}

func TestEncodingFollowsContent(t *testing.T) {
	random, text := generateRandomBytes(100_000), bytes.Repeat([]byte("line of text\n"), 10_000)
	store := newRecordStore()
	for _, step := range []struct {
		name     string
		data     []byte
		expected change.Encoding
	}{
		{"incompressible", random, change.EncodingRaw},
		{"edit of a raw base", slices.Concat(random[:500], []byte("edit"), random[600:]), change.EncodingDelta},
		{"moved halves", slices.Concat(random[50_000:], random[:50_000]), change.EncodingDelta},
		{"much smaller than its chain", random[:10_000], change.EncodingRaw},
		{"rewrite", text, change.EncodingZstd},
		{"unchanged", text, change.EncodingDelta},
		{"emptied", nil, change.EncodingRaw},
		{"tiny", []byte("x"), change.EncodingRaw},
		{"small", text[:maxS2FileBytes], change.EncodingS2},
		{"small and incompressible", random[:maxS2FileBytes], change.EncodingRaw},
		{"beyond the delta limit", make([]byte, MaxDeltaFileBytes+1), change.EncodingZstd},
	} {
		entry := store.saveFile("a", step.data)
		require.Equal(t, step.expected, entry.Locator.Encoding, step.name)
		store.requireContent(t, entry, step.data)
	}
}

func TestOnlyDurableContentIsABase(t *testing.T) {
	store, data := newRecordStore(), generateRandomBytes(20_000)
	_, markDurable := store.appendRecord("a", data)
	entry, _ := store.appendRecord("a", data)
	require.Equal(t, change.EncodingRaw, entry.Locator.Encoding)
	markDurable()
	require.Equal(t, change.EncodingDelta, store.saveFile("a", data).Locator.Encoding)
}

func TestCallersCannotModifyABase(t *testing.T) {
	store, data := newRecordStore(), generateRandomBytes(20_000)
	entry := store.saveFile("a", data)
	data[100]++
	cached, found := store.encoder.cache.Get(&entry)
	require.True(t, found)
	cached[200]++
	data[200]++
	store.requireContent(t, store.saveFile("a", data), data)
}

func TestClustersShareNoBases(t *testing.T) {
	store := &recordStore{encoder: NewEncoder(GetProcessCache("first"))}
	store.saveFile("a", generateRandomBytes(20_000))
	require.True(t, GetProcessCache("first").HasBase("a"))
	require.False(t, GetProcessCache("second").HasBase("a"))
}

func TestCacheEvictsToItsByteLimit(t *testing.T) {
	const byteLimit, fileSize = 1 << 20, 10_000
	cache := NewCache(byteLimit)
	entries := make([]change.Entry, 1000)
	for index := range entries {
		entries[index] = change.Entry{Size: fileSize, SHA256: sha256.Sum256(fmt.Append(nil, index))}
		cache.Add(&entries[index], nil, make([]byte, fileSize))
	}
	entries = slices.DeleteFunc(entries, func(entry change.Entry) bool { return cache.findFile(entry.SHA256) == nil })
	require.LessOrEqual(t, len(entries)*fileSize, byteLimit)
	require.Greater(t, len(entries)*fileSize, byteLimit/2)
}

func TestDecodeRefusesWrongContent(t *testing.T) {
	decodeWhole := func(size uint64, encoding change.Encoding, stored []byte) error {
		_, err := Decode(&change.Entry{Size: size}, []change.Locator{{Encoding: encoding}}, [][]byte{stored})
		return err
	}
	require.ErrorContains(t, decodeWhole(1, change.EncodingRaw, []byte("x")), "SHA-256")
	require.ErrorContains(t, decodeWhole(1000, change.EncodingZstd, appendZstd(nil, make([]byte, 1<<20))), "at most 1000 bytes")
	require.Error(t, decodeWhole(1000, change.EncodingZstd, bytes.Repeat(appendZstd(nil, make([]byte, 1000)), 100)))
	for _, oversized := range []*delta{
		{chain: []change.Locator{{Length: 1 << 30}}, size: 100},
		{chain: make([]change.Locator, maxChainLength+1), size: 100},
		{chain: make([]change.Locator, 1), size: MaxDeltaFileBytes + 1},
	} {
		_, err := ListChain(&change.Entry{Size: oversized.size, Locator: change.Locator{Encoding: change.EncodingDelta}}, codec.Append(nil, oversized))
		require.Error(t, err)
	}
}

func FuzzDecode(f *testing.F) {
	store, data := newRecordStore(), bytes.Repeat([]byte("0123456789abcdefg"), 1000)
	store.saveFile("a", data)
	data = slices.Concat(data[:5000], bytes.Repeat([]byte("edit"), 100), data[5000:])
	entry := store.saveFile("a", data)
	chain, parts := store.fetchParts(f, entry)
	f.Add(parts[0], parts[1])
	f.Fuzz(func(t *testing.T, whole, stored []byte) {
		if decoded, err := Decode(&entry, chain, [][]byte{whole, stored}); err == nil {
			require.Equal(t, data, decoded)
		}
		if target, err := applyInstructions(nil, whole, stored, 64); err == nil {
			require.Len(t, target, 64)
		}
	})
}

func FuzzS2(f *testing.F) {
	text := bytes.Repeat(fmt.Appendf(nil, "%d", generateRandomBytes(700)), 2)
	for _, seed := range [][]byte{text, text[:300], make([]byte, maxS2FileBytes), generateRandomBytes(maxS2FileBytes)} {
		f.Add(seed)
		f.Add(appendS2(nil, seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, err := decodeS2(data, 6000); err == nil {
			require.LessOrEqual(t, len(decoded), 6000)
		}
		data = data[:min(len(data), maxS2FileBytes)]
		stored := appendS2(nil, data)
		decoded, err := decodeS2(stored, uint64(len(data)))
		require.NoError(t, err)
		require.True(t, bytes.Equal(data, decoded))
		if len(data) > 0 {
			_, err = decodeS2(stored, uint64(len(data)-1))
			require.ErrorContains(t, err, "must declare a size")
		}
	})
}

func FuzzInstructionsRoundTrip(f *testing.F) {
	f.Add([]byte(""), []byte("0123456789abcdefghij"))
	f.Add([]byte("0123456789abcdefghijklmnopqrstuvwxyz"), []byte("--ghijklmnopqrstuvwxyz--0123456789abcdef"))
	f.Fuzz(func(t *testing.T, base, target []byte) {
		decoded, err := applyInstructions(nil, base, appendInstructions(nil, base, target), len(target))
		require.NoError(t, err)
		require.True(t, bytes.Equal(target, decoded))
	})
}

func BenchmarkEncode4KiB(b *testing.B) {
	data, encoder := contenttest.LoadSourceFiles(b, 1)[0][8192:12288], newRecordStore().encoder
	var body []byte
	for b.Loop() {
		body, _ = encoder.AppendEncoded(body[:0], &change.Operation{Path: "a"}, data)
	}
	b.ReportMetric(float64(len(body)), "stored-bytes")
}

func BenchmarkEncodeSourceEdit(b *testing.B) {
	histories, store := contenttest.GenerateVersions(contenttest.LoadSourceFiles(b, 10), 129), newRecordStore()
	saveCount, storedBytes := 0, 0
	for ; b.Loop(); saveCount++ {
		file := saveCount % len(histories)
		storedBytes += int(store.saveFile(fmt.Sprint(file), histories[file][saveCount/len(histories)%130]).Locator.Length)
	}
	b.ReportMetric(float64(storedBytes)/float64(saveCount), "stored-bytes")
}
