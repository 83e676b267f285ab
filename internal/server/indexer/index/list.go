package index

import (
	"context"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/internal/protocol"
)

const (
	// maxPagePartCount goroutines share a page, if it merges at least minSplitSourceCount
	// sources. That offsets the epochs since the last snapshot (journal/long-history.md).
	maxPagePartCount    = 4
	minSplitSourceCount = 3
)

// ListEntries returns one page of the files under a normalized prefix at an appended position.
func (x *Index) ListEntries(ctx context.Context, request protocol.ListRequest) (protocol.ListPage, error) {
	partCount := min(runtime.GOMAXPROCS(0)/2, maxPagePartCount)
	// Concurrent listings use enough processors as it is, and the others are for the save path.
	isAlone := x.listingCount.Add(1) == 1
	defer x.listingCount.Add(-1)
	return runQuery(ctx, x, request.Position, func(r *reader) protocol.ListPage {
		if isAlone && partCount > 1 && request.Position > 0 && len(r.listSources(r.getSnapshots(), request.Position)) >= minSplitSourceCount {
			return r.listInParallel(request, partCount)
		}
		return r.listRange(request, pathRange{after: request.After})
	})
}

// listRange returns the first page of a range. Its After is paths.through if it covers the whole range.
func (r *reader) listRange(request protocol.ListRequest, paths pathRange) protocol.ListPage {
	page, byteCount := protocol.ListPage{After: paths.through}, 0
	page.Entries = slices.Grow(page.Entries, paths.fileCountHint)
	for cursor := range r.scanRange(request.Position, request.Prefix, paths) {
		if cursor.exists() {
			page.Entries = append(page.Entries, cursor.decodeFile().entry)
			byteCount += len(cursor.path) + entryOverheadBytes
		}
		if byteCount >= pageBytes || r.work >= pageWork {
			page.After = string(cursor.path)
			break
		}
	}
	return page
}

// pagePart is the first page of one range.
type pagePart struct {
	protocol.ListPage
	paths pathRange
}

func (r *reader) listInParallel(request protocol.ListRequest, partCount int) protocol.ListPage {
	var parts []*pagePart
	var group errgroup.Group
	for paths := range r.splitTree(request.Position, request.Prefix, request.After, pageBytes/partCount) {
		part := &pagePart{paths: paths}
		group.Go(func() (err error) {
			part.ListPage, err = runQuery(r.ctx, r.Index, request.Position, func(partReader *reader) protocol.ListPage {
				return partReader.listRange(request, paths)
			})
			return err
		})
		if parts = append(parts, part); len(parts) == partCount {
			break
		}
	}
	r.fail(group.Wait())
	return joinParts(parts)
}

// joinParts concatenates consecutive parts, up to pageBytes and through the first that ends before its range does.
func joinParts(parts []*pagePart) (page protocol.ListPage) {
	entryCount, byteCount := 0, 0
	for _, part := range parts {
		entryCount += len(part.Entries)
	}
	page.Entries = slices.Grow(page.Entries, entryCount)
	for _, part := range parts {
		for index := range part.Entries {
			path := part.Entries[index].Path
			if byteCount += len(path) + entryOverheadBytes; byteCount >= pageBytes {
				return protocol.ListPage{Entries: append(page.Entries, part.Entries[:index+1]...), After: path}
			}
		}
		if page.Entries, page.After = append(page.Entries, part.Entries...), part.After; part.After != part.paths.through {
			break
		}
	}
	return page
}
