package storedtree

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/access/contentcache"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// A chunk is a run of small files of one directory, which one request reads ahead.
const (
	chunkEntryCount   = 32
	maxChunkFileBytes = 64 << 10
	maxCachedChunks   = 32
)

// MakeCacheKey names the version, because content with its declared hash does not show that it decodes.
func MakeCacheKey(store *client.Client, entry *client.Entry) contentcache.Key {
	return contentcache.NewKey(fmt.Appendln(nil, store.GetHistoryID(), entry.Version, entry.Path), entry.SHA256)
}

// ReadContent returns the verified content of entry, which may be from another position. The caller must not modify it.
func (t *Tree) ReadContent(ctx context.Context, entry *client.Entry) ([]byte, error) {
	chunk := t.findChunk(entry)
	if len(chunk) > 0 {
		contents, _ := t.chunks.Get(chunk[0].Path)
		if content, isCached := contents[entry.Path]; isCached {
			return content, nil
		}
	}
	if content, isCached := t.cache.ReadContent(MakeCacheKey(t.connection.GetClient(), entry), entry.Size); isCached {
		return content, nil
	}
	if len(chunk) > 0 {
		// A neighbour that cannot be read must not fail this file.
		contents, err := t.loadChunk(ctx, chunk)
		if content, isLoaded := contents[entry.Path]; isLoaded {
			return content, nil
		} else if errors.Is(err, client.ErrUnavailable) {
			return nil, fmt.Errorf("read %q: %w", entry.Path, err)
		}
	}
	contents, err := t.fetchContents(ctx, []client.Entry{*entry})
	if err != nil {
		return nil, fmt.Errorf("read %q: %w", entry.Path, err)
	}
	return contents[entry.Path], nil
}

// findChunk returns the entries of the listing around entry, or nil if entry is read alone.
func (t *Tree) findChunk(entry *client.Entry) Listing {
	listing, _ := t.GetCachedListing(localfs.GetParentPath(entry.Path))
	index := listing.FindIndex(entry.Path)
	if index < 0 || listing[index].Version != entry.Version || entry.Size > maxChunkFileBytes {
		return nil
	}
	start := index - index%chunkEntryCount
	return listing[start:min(start+chunkEntryCount, len(listing))]
}

func (t *Tree) loadChunk(ctx context.Context, chunk Listing) (map[string][]byte, error) {
	contents, err, _ := t.chunkCalls.Do(chunk[0].Path, func() (any, error) {
		var entries []client.Entry
		for _, child := range chunk {
			if !child.IsDirectory && child.Size <= maxChunkFileBytes {
				entries = append(entries, child.Entry)
			}
		}
		contents, err := t.fetchContents(ctx, entries)
		t.chunks.Add(chunk[0].Path, contents)
		return contents, err
	})
	return contents.(map[string][]byte), err
}

// fetchContents also returns the contents that precede an error.
func (t *Tree) fetchContents(ctx context.Context, entries []client.Entry) (map[string][]byte, error) {
	contents := map[string][]byte{}
	return contents, t.connection.runRead(func(store *client.Client) error {
		var items []contentcache.Item
		for file, err := range store.ReadEntries(ctx, slices.Values(entries)) {
			if err != nil {
				return err
			}
			contents[file.Path] = file.Content
			items = append(items, contentcache.Item{Key: MakeCacheKey(store, &file.Entry), Content: file.Content})
		}
		t.cache.AddItems(items)
		return nil
	})
}
