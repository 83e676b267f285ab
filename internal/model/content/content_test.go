package content

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/testutil/contenttest"
)

// recordStore stands in for a cluster in which every save applies. Sequences equal positions.
type recordStore struct {
	cache    Cache
	position uint64
	versions map[string]uint64
	chains   map[string][]Part
}

func newRecordStore() *recordStore {
	return &recordStore{cache: NewCache(processCacheBytes), versions: map[string]uint64{}, chains: map[string][]Part{}}
}

func (s *recordStore) saveFile(path string, data []byte) change.Entry {
	const otherFile = "other file"
	operation := change.Operation{Path: path, BaseVersion: s.versions[path]}
	body, saved := s.cache.AppendEncoded([]byte(otherFile), "agent", &operation, data)
	if operation.Encoding != change.EncodingBaseDelta {
		s.chains[path] = nil
	}
	s.position++
	s.versions[path], s.chains[path] = s.position, append(s.chains[path], Part{Encoding: operation.Encoding, Data: body[len(otherFile):]})
	if saved.Path != "" {
		s.cache.NameByVersion([]SavedFile{saved}, s.position)
	}
	locator := change.Locator{Length: operation.StoredSize, Encoding: operation.Encoding}
	return change.Entry{Path: path, Version: s.position, Size: operation.Size, SHA256: operation.SHA256, Locator: locator}
}

func (s *recordStore) requireContent(t testing.TB, entry change.Entry, expected []byte) {
	data, err := DecodeParts(&entry, nil, s.chains[entry.Path])
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, data))
	require.LessOrEqual(t, uint64(entry.Locator.Length), entry.Size)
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
		{"edit of a raw base", slices.Concat(random[:500], []byte("edit"), random[600:]), change.EncodingBaseDelta},
		{"moved halves", slices.Concat(random[50_000:], random[:50_000]), change.EncodingBaseDelta},
		{"much smaller than its base", random[:10_000], change.EncodingBaseDelta},
		{"rewrite", text, change.EncodingZstd},
		{"unchanged", text, change.EncodingBaseDelta},
		{"emptied", nil, change.EncodingRaw},
		{"tiny", []byte("x"), change.EncodingRaw},
		{"small", text[:maxS2FileBytes], change.EncodingS2},
		{"small edit of a small file", text[:2000], change.EncodingBaseDelta},
		{"small and incompressible", random[:maxS2FileBytes], change.EncodingRaw},
		{"beyond the delta limit", make([]byte, MaxDeltaFileBytes+1), change.EncodingZstd},
	} {
		entry := store.saveFile("a", step.data)
		require.Equal(t, step.expected, entry.Locator.Encoding, step.name)
		store.requireContent(t, entry, step.data)
	}
}

func TestOnlyTheOperationsOwnBaseIsUsed(t *testing.T) {
	cache, data := NewCache(processCacheBytes), generateRandomBytes(20_000)
	isDelta := func(agent string, operation change.Operation) bool {
		cache.AppendEncoded(nil, agent, &operation, data)
		return operation.Encoding == change.EncodingBaseDelta
	}
	saved := []SavedFile{{Path: "a", hash: sha256.Sum256(data)}}
	require.False(t, isDelta("agent", change.Operation{Path: "a"}))
	require.False(t, isDelta("agent", change.Operation{Path: "a", BaseSequence: 1}), "the sequence is not durable")
	cache.NameBySequence(saved, "agent", 1)
	require.True(t, isDelta("agent", change.Operation{Path: "a", BaseSequence: 1}))
	require.False(t, isDelta("other", change.Operation{Path: "a", BaseSequence: 1}))
	cache.NameByVersion(saved, 7)
	require.True(t, isDelta("other", change.Operation{Path: "a", BaseVersion: 7}))
	for _, operation := range []change.Operation{{Path: "a"}, {Path: "a", BaseVersion: 1}, {Path: "b", BaseVersion: 7}} {
		require.False(t, isDelta("agent", operation), operation)
	}
}

func TestCallersCannotModifyABase(t *testing.T) {
	store, data := newRecordStore(), generateRandomBytes(20_000)
	store.saveFile("a", data)
	data[100]++
	store.requireContent(t, store.saveFile("a", data), data)
}

func TestHistoriesShareNoBases(t *testing.T) {
	store := newRecordStore()
	store.cache = GetProcessCache("first")
	store.saveFile("a", generateRandomBytes(20_000))
	for historyID, isExpected := range map[string]bool{"first": true, "second": false} {
		base := GetProcessCache(historyID).FindBase(Name{Path: "a", Version: 1}).Data
		require.Equal(t, isExpected, base != nil)
	}
}

func TestCacheEvictsToItsByteLimit(t *testing.T) {
	const byteLimit, fileSize = 1 << 20, 10_000
	cache := NewCache(byteLimit)
	entries := make([]change.Entry, 1000)
	for index := range entries {
		entries[index] = change.Entry{Size: fileSize, SHA256: sha256.Sum256(fmt.Append(nil, index))}
		cache.AddFile("a", Base{Description: Description{SHA256: entries[index].SHA256}, Data: make([]byte, fileSize)})
	}
	entries = slices.DeleteFunc(entries, func(entry change.Entry) bool { return cache.storage.findContent(entry.SHA256).Data == nil })
	require.LessOrEqual(t, len(entries)*fileSize, byteLimit)
	require.Greater(t, len(entries)*fileSize, byteLimit/2)
}

func TestDecodeRefusesWrongContent(t *testing.T) {
	decodeWhole := func(size uint64, encoding change.Encoding, stored []byte) error {
		_, err := DecodeParts(&change.Entry{Size: size}, nil, []Part{{Encoding: encoding, Data: stored}})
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
		_, err := ListChain(&change.Entry{Size: oversized.size, Locator: change.Locator{Encoding: change.EncodingDelta}},
			codec.Append(nil, oversized))
		require.Error(t, err)
	}
}

func FuzzDecode(f *testing.F) {
	store, data := newRecordStore(), bytes.Repeat([]byte("0123456789abcdefg"), 1000)
	store.saveFile("a", data)
	data = slices.Concat(data[:5000], bytes.Repeat([]byte("edit"), 100), data[5000:])
	entry := store.saveFile("a", data)
	parts := store.chains["a"]
	f.Add(parts[0].Data, parts[1].Data)
	f.Fuzz(func(t *testing.T, whole, stored []byte) {
		for _, encoding := range []change.Encoding{change.EncodingBaseDelta, change.EncodingDelta} {
			chain := []Part{{Encoding: parts[0].Encoding, Data: whole}, {Encoding: encoding, Data: stored}}
			if decoded, err := DecodeParts(&entry, nil, chain); err == nil {
				require.Equal(t, data, decoded)
			}
		}
		if target, err := decodeInstructions(whole, stored, 64); err == nil {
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
		if decoded, err := decodeS2(nil, data, 6000); err == nil {
			require.LessOrEqual(t, len(decoded), 6000)
		}
		data = data[:min(len(data), maxS2FileBytes)]
		stored := appendS2(nil, data)
		decoded, err := decodeS2(nil, stored, uint64(len(data)))
		require.NoError(t, err)
		require.True(t, bytes.Equal(data, decoded))
		if len(data) > 0 {
			_, err = decodeS2(nil, stored, uint64(len(data)-1))
			require.ErrorContains(t, err, "must declare a size")
		}
	})
}

func FuzzInstructionsRoundTrip(f *testing.F) {
	f.Add([]byte(""), []byte("0123456789abcdefghij"))
	f.Add([]byte("0123456789abcdefghijklmnopqrstuvwxyz"), []byte("--ghijklmnopqrstuvwxyz--0123456789abcdef"))
	f.Fuzz(func(t *testing.T, base, target []byte) {
		decoded, err := decodeInstructions(base, appendInstructions(nil, base, target, math.MaxInt), len(target))
		require.NoError(t, err)
		require.True(t, bytes.Equal(target, decoded))
	})
}

func BenchmarkEncode4KiB(b *testing.B) {
	data := contenttest.LoadSourceFiles(b, 1)[0][8192:12288]
	var body []byte
	for b.Loop() {
		body, _ = Cache{}.AppendEncoded(body[:0], "agent", &change.Operation{Path: "a"}, data)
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

// BenchmarkReadAndSave times the cache's part of a read of a new version and, with isSaved, the encoding of its edit.
func BenchmarkReadAndSave(b *testing.B) {
	source := contenttest.LoadSourceFiles(b, 1)[0][:16<<10]
	for _, isSaved := range []bool{false, true} {
		b.Run(fmt.Sprint("isSaved=", isSaved), func(b *testing.B) {
			b.RunParallel(func(iterations *testing.PB) {
				cache, edited := NewCache(3<<20), bytes.Clone(source)
				for version := uint64(1); iterations.Next(); version++ {
					cache.FindCached(Name{Path: "file"})
					hash := sha256.Sum256(binary.BigEndian.AppendUint64(edited[100:100], version))
					if cache.AddFile("file", Base{Description: Description{Version: version, SHA256: hash}, Data: source}); isSaved {
						cache.AppendEncoded(nil, "agent", &change.Operation{Path: "file", BaseVersion: version}, edited)
						cache.ReleaseBase("file", version)
					}
				}
			})
		})
	}
}
