// Package storedtree reads the tree at one position on demand, and caches its listings and contents.
package storedtree

import (
	"context"
	"fmt"
	"iter"
	"path"
	"slices"
	"strings"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/access/contentcache"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/tools/checkout/deferredread"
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
	connection *Connection
	position   uint64
	cache      *contentcache.Cache
	listings   *lru.Cache[string, Listing]
	chunks     *lru.Cache[string, map[string][]byte]

	// pinnedListings maps a directory to its Listing, which is never evicted.
	pinnedListings sync.Map

	listingCalls, chunkCalls singleflight.Group
}

// New makes no request. cache may be nil.
func New(store *client.Client, cache *contentcache.Cache, position uint64) *Tree {
	return NewConnection(store, nil).NewTree(cache, position)
}

// NewTree is New with the clients of c.
func (c *Connection) NewTree(cache *contentcache.Cache, position uint64) *Tree {
	tree := &Tree{connection: c, position: position, cache: cache}
	// Only a size below 1 is an error.
	tree.listings, _ = lru.New[string, Listing](maxCachedListings)
	tree.chunks, _ = lru.New[string, map[string][]byte](maxCachedChunks)
	return tree
}

// GetPosition returns the position of t.
func (t *Tree) GetPosition() uint64 { return t.position }

// GetCachedListing is ListDirectory, unless that needs a request.
func (t *Tree) GetCachedListing(directory string) (_ Listing, isCached bool) {
	if listing, isPinned := t.pinnedListings.Load(directory); isPinned {
		return listing.(Listing), true
	} else if listing, isCached := t.listings.Get(directory); isCached || directory == "" {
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
	listing, err := deferredread.Read(ctx, fmt.Sprintln("listing", t.GetPosition(), directory), func(ctx context.Context) (Listing, error) {
		return t.fetchListing(ctx, directory)
	})
	if err == nil {
		t.listings.Add(directory, listing)
	}
	return listing, err
}

// PinListing loads the listing of directory, and keeps it in memory.
func (t *Tree) PinListing(ctx context.Context, directory string) error {
	listing, err := t.ListDirectory(ctx, directory)
	if err == nil {
		t.pinnedListings.Store(directory, listing)
	}
	return err
}

// PinCachedListings is PinListing for those of directories that need no request.
func (t *Tree) PinCachedListings(directories iter.Seq[string]) {
	for directory := range directories {
		if listing, isCached := t.GetCachedListing(directory); isCached {
			t.pinnedListings.Store(directory, listing)
		}
	}
}

func (t *Tree) fetchListing(ctx context.Context, directory string) (Listing, error) {
	listing, err, _ := t.listingCalls.Do(directory, func() (any, error) {
		var listing Listing
		err := t.connection.runRead(func(store *client.Client) error {
			listing = nil
			for child, err := range store.NewSnapshot(t.position).ListDirectory(ctx, directory) {
				if err != nil {
					return err
				} else if !strings.EqualFold(path.Base(child.Path), localfs.StateDirectory) {
					listing = append(listing, child)
				}
			}
			return nil
		})
		if err != nil {
			return Listing(nil), fmt.Errorf("list %q: %w", directory, err)
		}
		slices.SortFunc(listing, func(left, right client.DirectoryEntry) int { return strings.Compare(left.Path, right.Path) })
		return slices.Clone(listing), nil // without spare capacity
	})
	return listing.(Listing), err
}

// FindEntry returns the file or directory at path, or nil.
func (t *Tree) FindEntry(ctx context.Context, path string) (*client.DirectoryEntry, error) {
	siblings, err := t.ListDirectory(ctx, localfs.GetParentPath(path))
	return siblings.FindChild(path), err
}

// ListFiles returns every file below directory. The caller must not modify the result.
func (t *Tree) ListFiles(ctx context.Context, directory string) ([]client.Entry, error) {
	return deferredread.Read(ctx, fmt.Sprintln("files", t.GetPosition(), directory), func(ctx context.Context) ([]client.Entry, error) {
		return t.collectFiles(ctx, directory)
	})
}

func (t *Tree) collectFiles(ctx context.Context, directory string) (files []client.Entry, _ error) {
	listing, err := t.ListDirectory(ctx, directory)
	for _, child := range listing {
		if !child.IsDirectory {
			files = append(files, child.Entry)
		} else if innerFiles, err := t.collectFiles(ctx, child.Path); err != nil {
			return nil, err
		} else {
			files = append(files, innerFiles...)
		}
	}
	return files, err
}
