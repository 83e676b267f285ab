package archive

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/civet-labs/cutlog/internal/model/checkpoint"
)

// cachedPageCount pages take up to 27 MB. They include the newest path of every subtree, which the leader's next edit changes.
const cachedPageCount = 1024

type pageCache = lru.Cache[checkpoint.File, *checkpoint.Page]

func newPageCache() *pageCache {
	cache, _ := lru.New[checkpoint.File, *checkpoint.Page](cachedPageCount) // fails only for a size below 1
	return cache
}

// ReadCatalog returns the catalog of target. It reads only the root, and nothing if that is the root of known, which may be empty.
func (s Store) ReadCatalog(ctx context.Context, target checkpoint.Checkpoint, known *checkpoint.Catalog) (*checkpoint.Catalog, error) {
	catalog := &checkpoint.Catalog{Checkpoint: target}
	if target.Manifest == known.Manifest {
		catalog.Root = known.Root
	} else if target.Manifest != (checkpoint.File{}) {
		if err := s.ReadValue(ctx, target.Manifest, &catalog.Root); err != nil {
			return nil, fmt.Errorf("read the manifest of checkpoint %d: %w", target.Number, err)
		}
	}
	return catalog, nil
}

// readPage returns an immutable page.
func (s Store) readPage(ctx context.Context, file checkpoint.File) (*checkpoint.Page, error) {
	if page := s.PinnedPages[file]; page != nil {
		return page, nil
	}
	if s.pages != nil {
		if page, isCached := s.pages.Get(file); isCached {
			return page, nil
		}
	}
	page := new(checkpoint.Page)
	if err := s.ReadValue(ctx, file, page); err != nil {
		return nil, fmt.Errorf("read a catalog page of checkpoint %d: %w", file.Attempt, err)
	}
	if s.pages != nil {
		s.pages.Add(file, page)
	}
	return page, nil
}

// ReadNewestPages returns the pages of subtree that the addition of a later entry replaces.
func (s Store) ReadNewestPages(ctx context.Context, subtree checkpoint.PageReference) (map[checkpoint.File]*checkpoint.Page, error) {
	pages := map[checkpoint.File]*checkpoint.Page{}
	for file := subtree.File; ; {
		page, err := s.readPage(ctx, file)
		if pages[file] = page; err != nil || len(page.Children) == 0 {
			return pages, err
		}
		file = page.Children[len(page.Children)-1].File
	}
}

// listingItem is an entry, or a page that a listing has yet to read.
type listingItem struct {
	// The item with the highest rank is next. On a tie pages precede entries, and wider entries narrower ones.
	rank, width uint64
	entry       *checkpoint.Entry
	page        *checkpoint.File
}

func appendListingItems(items []listingItem, page *checkpoint.Page, selection *checkpoint.Selection) []listingItem {
	getRank := func(first, through uint64) uint64 {
		if selection.OldestFirst {
			return ^first
		}
		return through
	}
	for index := range page.Entries {
		if entry := &page.Entries[index]; selection.Matches(entry) {
			first := entry.GetStart()
			items = append(items, listingItem{rank: getRank(first, entry.Through), width: entry.Through - first, entry: entry})
		}
	}
	for index := range page.Children {
		if child := &page.Children[index]; selection.Overlaps(&child.Selection) {
			items = append(items, listingItem{rank: getRank(child.First, child.Through), width: ^uint64(0), page: &child.File})
		}
	}
	slices.SortStableFunc(items, func(a, b listingItem) int { return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(a.width, b.width)) })
	return items
}

// ListEntries yields the entries of catalog that match selection, in its order. They are immutable.
// It reads a page only when that may have the next entry. fs.ErrNotExist usually means that a later checkpoint has replaced the page.
func (s Store) ListEntries(
	ctx context.Context, catalog *checkpoint.Catalog, selection checkpoint.Selection,
) iter.Seq2[*checkpoint.Entry, error] {
	return func(yield func(*checkpoint.Entry, error) bool) {
		for pending := appendListingItems(nil, &catalog.Root, &selection); len(pending) > 0; {
			next := pending[len(pending)-1]
			if pending = pending[:len(pending)-1]; next.entry != nil {
				if !yield(next.entry, nil) {
					return
				}
				continue
			}
			page, err := s.readPage(ctx, *next.page)
			if err != nil {
				yield(nil, err)
				return
			}
			pending = appendListingItems(pending, page, &selection)
		}
	}
}
