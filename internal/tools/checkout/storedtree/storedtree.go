// Package storedtree reads the tree at one position on demand, and caches its listings and contents.
package storedtree

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strings"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/access/contentcache"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

const maxCachedListings = 8192

// Listing is the children of one directory, sorted by path. It is immutable.
type Listing []client.DirectoryEntry

// FindIndex returns the index of the child with path, or -1.
func (l Listing) FindIndex(path string) int {
	index, isFound := slices.BinarySearchFunc(l, path, func(child client.DirectoryEntry, path string) int {
		return strings.Compare(child.Path, path)
	})
	if !isFound {
		return -1
	}
	return index
}

// FindChild returns the child with path, or nil.
func (l Listing) FindChild(path string) *client.DirectoryEntry {
	if index := l.FindIndex(path); index >= 0 {
		return &l[index]
	}
	return nil
}

// Tree is safe for concurrent use. It omits the paths that name a checkout's state directory.
type Tree struct {
	store    *client.Client
	snapshot client.Snapshot
	cache    *contentcache.Cache
	listings *lru.Cache[string, Listing]
	chunks   *lru.Cache[string, map[string][]byte]

	listingCalls, chunkCalls singleflight.Group
}

// New makes no request. cache may be nil.
func New(store *client.Client, cache *contentcache.Cache, position uint64) *Tree {
	tree := &Tree{store: store, snapshot: store.NewSnapshot(position), cache: cache}
	// Only a size below 1 is an error.
	tree.listings, _ = lru.New[string, Listing](maxCachedListings)
	tree.chunks, _ = lru.New[string, map[string][]byte](maxCachedChunks)
	return tree
}

// GetPosition returns the position of t.
func (t *Tree) GetPosition() uint64 { return t.snapshot.Position() }

// GetCachedListing is ListDirectory, unless that needs a request.
func (t *Tree) GetCachedListing(directory string) (_ Listing, isCached bool) {
	if listing, isCached := t.listings.Get(directory); isCached || directory == "" {
		return listing, isCached
	} else if change.ValidatePath(directory) != nil {
		return nil, true
	}
	siblings, isCached := t.GetCachedListing(localfs.GetParentPath(directory))
	child := siblings.FindChild(directory)
	return nil, isCached && (child == nil || !child.IsDirectory)
}

// ListDirectory returns an empty listing if directory is absent or is a file. The root is "".
func (t *Tree) ListDirectory(ctx context.Context, directory string) (Listing, error) {
	if listing, isCached := t.GetCachedListing(directory); isCached {
		return listing, nil
	}
	listing, err, _ := t.listingCalls.Do(directory, func() (any, error) {
		var listing Listing
		for child, err := range t.snapshot.ListDirectory(ctx, directory) {
			if err != nil {
				return Listing(nil), fmt.Errorf("list %q: %w", directory, err)
			} else if !strings.EqualFold(path.Base(child.Path), localfs.StateDirectory) {
				listing = append(listing, child)
			}
		}
		slices.SortFunc(listing, func(left, right client.DirectoryEntry) int { return strings.Compare(left.Path, right.Path) })
		listing = slices.Clone(listing) // without spare capacity
		t.listings.Add(directory, listing)
		return listing, nil
	})
	return listing.(Listing), err
}

// FindEntry returns the file or directory at path, or nil.
func (t *Tree) FindEntry(ctx context.Context, path string) (*client.DirectoryEntry, error) {
	siblings, err := t.ListDirectory(ctx, localfs.GetParentPath(path))
	return siblings.FindChild(path), err
}

// ListFiles returns every file below directory.
func (t *Tree) ListFiles(ctx context.Context, directory string) (files []client.Entry, _ error) {
	listing, err := t.ListDirectory(ctx, directory)
	for _, child := range listing {
		if !child.IsDirectory {
			files = append(files, child.Entry)
		} else if innerFiles, err := t.ListFiles(ctx, child.Path); err != nil {
			return nil, err
		} else {
			files = append(files, innerFiles...)
		}
	}
	return files, err
}
