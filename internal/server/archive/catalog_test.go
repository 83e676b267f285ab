package archive

import (
	"cmp"
	"context"
	"flag"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/checkpoint"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/buckettest"
)

var nightCount = flag.Int("nights", 1, "length of the synthetic history in TestCatalogCostsDoNotGrowWithHistory")

// countingBucket counts the requests and bytes since its counters were reset.
type countingBucket struct {
	buckettest.Memory
	requestCounts
}

type requestCounts struct{ readCount, readBytes, createCount, createBytes int }

func (b *countingBucket) Create(ctx context.Context, key string, data []byte) error {
	b.createCount, b.createBytes = b.createCount+1, b.createBytes+len(data)
	return b.Memory.Create(ctx, key, data)
}

func (b *countingBucket) ReadAt(ctx context.Context, key string, buffer []byte, offset int64) error {
	b.readCount, b.readBytes = b.readCount+1, b.readBytes+len(buffer)
	return b.Memory.ReadAt(ctx, key, buffer, offset)
}

func (b *countingBucket) countRequests(run func()) requestCounts {
	b.requestCounts = requestCounts{}
	run()
	return b.requestCounts
}

// catalogFixture edits a catalog whose entries name no stored files.
type catalogFixture struct {
	t       *testing.T
	store   Store
	catalog *checkpoint.Catalog
	random  *rand.Rand
}

func (f *catalogFixture) makeEntry(kind checkpoint.Kind, slots cluster.SlotSet, first, through uint64) checkpoint.Entry {
	file := checkpoint.File{Pack: checkpoint.Pack{Attempt: f.catalog.Number, Nonce: f.random.Uint64()}, Size: 8 << 20, Checksum: 1}
	return checkpoint.Entry{Kind: kind, Slots: slots, First: first, Through: through, RecordCount: 100_000, File: file}
}

func (f *catalogFixture) commitEdit(edit *checkpoint.Edit) {
	next := checkpoint.Checkpoint{Number: f.catalog.Number + 1}
	var err error
	next.Manifest, err = f.store.WriteManifest(f.t.Context(), next.Number, f.catalog, edit)
	require.NoError(f.t, err)
	f.catalog, err = f.store.ReadCatalog(f.t.Context(), next, f.catalog)
	require.NoError(f.t, err)
}

func (f *catalogFixture) listEntries(selection checkpoint.Selection) (entries []checkpoint.Entry) {
	for entry, err := range f.store.ListEntries(f.t.Context(), f.catalog, selection) {
		require.NoError(f.t, err)
		entries = append(entries, *entry)
	}
	return entries
}

func (f *catalogFixture) drawSlots() cluster.SlotSet {
	first := f.random.IntN(3)
	return cluster.NewSlotRange(first, first+f.random.IntN(4))
}

// editRandomly commits a random edit, and returns entries as changed by it.
func (f *catalogFixture) editRandomly(entries []checkpoint.Entry) (edited []checkpoint.Entry) {
	var edit checkpoint.Edit
	for _, entry := range entries {
		if slots := f.drawSlots(); f.random.IntN(15) == 0 && (slots == entry.Slots || !slots.Intersect(entry.Slots).IsEmpty()) {
			edit.Removed = append(edit.Removed, entry.MakeRemoval(slots))
			if entry.Slots = entry.Slots.Subtract(slots); entry.Slots.IsEmpty() {
				continue
			}
		}
		edited = append(edited, entry)
	}
	for range f.random.IntN(12) {
		kind := []checkpoint.Kind{checkpoint.RowLayer, checkpoint.ContentSnapshot, checkpoint.RowIndex, checkpoint.Reservation}[f.random.IntN(4)]
		through := 1 + max(f.random.Uint64N(f.catalog.Number+1), f.catalog.Number*f.random.Uint64N(2))
		edit.Added = append(edit.Added, f.makeEntry(kind, f.drawSlots(), 1+f.random.Uint64N(through), through))
	}
	f.commitEdit(&edit)
	return append(edited, edit.Added...)
}

func TestRandomEditsAndListingsMatchAFlatList(t *testing.T) {
	compareFiles := func(a, b checkpoint.Entry) int { return cmp.Compare(a.File.Nonce, b.File.Nonce) }
	for seed := range uint64(20) {
		store := Store{Bucket: new(buckettest.Memory), MaxPageLength: 2 + int(seed%4)}
		f := &catalogFixture{t, store, new(checkpoint.Catalog), rand.New(rand.NewPCG(seed, 0))}
		var entries []checkpoint.Entry
		for range 60 {
			entries = f.editRandomly(entries)
			first := f.random.Uint64N(f.catalog.Number)
			selection := checkpoint.Selection{
				Kinds: checkpoint.KindSet(f.random.Uint64()), Slots: f.drawSlots(), First: first, Through: first + f.random.Uint64N(40),
				OldestFirst: f.random.IntN(2) == 0,
			}
			listed := f.listEntries(selection)
			require.True(t, slices.IsSortedFunc(listed, func(a, b checkpoint.Entry) int {
				if selection.OldestFirst {
					return cmp.Compare(a.GetSelection().First, b.GetSelection().First)
				}
				return cmp.Compare(b.Through, a.Through)
			}))
			expected := slices.DeleteFunc(slices.Clone(entries), func(entry checkpoint.Entry) bool {
				return !selection.Overlaps(new(entry.GetSelection()))
			})
			require.Equal(t, slices.SortedFunc(slices.Values(expected), compareFiles), slices.SortedFunc(slices.Values(listed), compareFiles))
		}
		var visited []checkpoint.Entry
		require.NoError(t, store.VisitFiles(t.Context(), func(entry checkpoint.Entry) error {
			if entry.Kind != checkpoint.ManifestPage {
				visited = append(visited, entry)
			}
			return nil
		}, f.catalog.Checkpoint))
		require.Equal(t, slices.SortedFunc(slices.Values(entries), compareFiles), slices.SortedFunc(slices.Values(visited), compareFiles))
	}
}

func TestRemovalWithoutAnEntryFails(t *testing.T) {
	f := &catalogFixture{t, Store{Bucket: new(buckettest.Memory)}, new(checkpoint.Catalog), rand.New(rand.NewPCG(0, 0))}
	entry := f.makeEntry(checkpoint.RowLayer, cluster.AllSlots, 5, 10)
	f.commitEdit(&checkpoint.Edit{Added: []checkpoint.Entry{entry}})
	edit := &checkpoint.Edit{Removed: []checkpoint.Removal{{File: entry.File, Slots: entry.Slots, Through: 11}}}
	_, err := f.store.WriteManifest(t.Context(), 2, f.catalog, edit)
	require.ErrorContains(t, err, "checkpoint 1 has no entry through position 11")
}

// journal/catalog.md derives these figures of a campaign.
const (
	groupCount, groupSlotCount = 64, 16
	// Each group completes a generation of rows after generationPositionCount positions, and one of content after twice as many.
	generationsPerNight, generationPositionCount = 550, 1 << 20
)

// appendGenerations commits the tables of count generations, starting with the one numbered first.
func (f *catalogFixture) appendGenerations(first, count uint64) {
	var edit checkpoint.Edit
	for generation := first; generation < first+count; generation++ {
		kinds := []checkpoint.Kind{checkpoint.RowLayer, checkpoint.RowSnapshot, checkpoint.ContentLayer + checkpoint.Kind(generation%2)}
		for index := range groupCount * len(kinds) {
			slots := cluster.NewSlotRange(index%groupCount*groupSlotCount, (index%groupCount+1)*groupSlotCount)
			through := (generation + 1) * generationPositionCount
			edit.Added = append(edit.Added, f.makeEntry(kinds[index/groupCount], slots, through-generationPositionCount+1, through))
		}
	}
	f.commitEdit(&edit)
}

func TestCatalogCostsDoNotGrowWithHistory(t *testing.T) {
	objects := new(countingBucket)
	leader := &catalogFixture{t, Store{Bucket: objects, pages: newPageCache()}, new(checkpoint.Catalog), rand.New(rand.NewPCG(0, 0))}
	generationCount := uint64(*nightCount) * generationsPerNight
	for first := uint64(0); first < generationCount; first += generationsPerNight / 2 {
		leader.appendGenerations(first, generationsPerNight/2)
	}
	var maxCommit requestCounts
	for generation := range uint64(40) {
		commit := objects.countRequests(func() { leader.appendGenerations(generationCount+generation, 1) })
		maxCommit = slices.MaxFunc([]requestCounts{maxCommit, commit}, func(a, b requestCounts) int { return a.createBytes - b.createBytes })
	}
	t.Logf("%d entries; largest checkpoint: %+v", (generationCount+40)*3*groupCount, maxCommit)
	require.LessOrEqual(t, maxCommit.createCount, 2)
	require.Less(t, maxCommit.createBytes, 1<<20)
	require.LessOrEqual(t, maxCommit.readCount, 3, "the leader reads only its uploads back, and the new root")

	for _, position := range []uint64{1, generationCount * generationPositionCount / 2, generationCount * generationPositionCount} {
		node := &catalogFixture{t: t, store: Store{Bucket: objects}}
		start := objects.countRequests(func() {
			var err error
			node.catalog, err = node.store.ReadCatalog(t.Context(), leader.catalog.Checkpoint, new(checkpoint.Catalog))
			require.NoError(t, err)
			layer := checkpoint.Entry{Kind: checkpoint.RowLayer, Slots: cluster.NewSlotSet(99), First: position, Through: position}
			require.Len(t, node.listEntries(layer.GetSelection()), 1)
		})
		t.Logf("an empty node finds the layer at position %d: %+v", position, start)
		require.LessOrEqual(t, start.readCount, 4)
		require.Less(t, start.readBytes, 32<<10)
	}
}

func FuzzDecodePage(f *testing.F) {
	f.Add(encodeValue(&checkpoint.Page{Entries: make([]checkpoint.Entry, 1), Children: make([]checkpoint.PageReference, 1)}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var page, repeated checkpoint.Page
		if decodeValue(data, &page) == nil {
			require.NoError(t, decodeValue(encodeValue(&page), &repeated))
			require.Equal(t, page, repeated)
		}
	})
}
