package indexquery

import (
	"context"
	"errors"
	"iter"
	"slices"
	"strings"

	"golang.org/x/sync/semaphore"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// maxScanBytes bounds one page of all groups together. So a scan's memory does not grow with
// the cluster, and in a large one a page occupies an indexer for about a millisecond.
const maxScanBytes = 8 << 20

// Small pages would need many sequential round trips. So after its first page, a scan splits a group's slots among
// concurrent cursors, while one page of each additional cursor in the process fits in maxSplitBytes. Nobody waits for it.
const maxCursorsPerGroup, maxSplitBytes = 4, 48 << 20

var splitBudget = semaphore.NewWeighted(maxSplitBytes)

// ComputeScanBytes returns the encoded size of one page of each of view's groups. A scan holds two, besides its part of splitBudget.
func ComputeScanBytes(view *cluster.View) int {
	return min(len(view.ListGroups())*protocol.MaxScanPageBytes, maxScanBytes)
}

// A page of a directory's children has 1/listingDivisor of the bytes of another scan's.
const listingDivisor = 8

// ComputeListingBytes is ComputeScanBytes for ListDirectory.
func ComputeListingBytes(view *cluster.View) int { return ComputeScanBytes(view) / listingDivisor }

func computeListingPageBytes(pageBytes uint32) uint32 {
	return min(pageBytes, protocol.MaxScanPageBytes) / listingDivisor
}

// computePageBytes returns r's share of maxScanBytes.
func (r route) computePageBytes() uint32 {
	return uint32(r.slots.Len() * (maxScanBytes / cluster.SlotCount))
}

// scan reads all groups in parallel, and merges their pages in byte order of the paths.
type scan[T any] struct {
	client *Client
	// fetchPage returns the elements after a path, and the path through which they are complete, or "" at the end.
	fetchPage func(ctx context.Context, destination route, after string, pageBytes uint32) ([]T, string, error)
	getPath   func(*T) string
	// isByRange has one cursor for each part of splitByRange, from the first page on.
	isByRange bool
	// fetchFirstPages, if not nil, returns routes that cover all slots, with the pages that need no fetchPage.
	fetchFirstPages func(context.Context) ([]firstPage[T], error)
}

// firstPage has, with isFetched, the results of the first fetchPage of a route.
type firstPage[T any] struct {
	route
	isFetched bool
	elements  []T
	through   string
}

// scanCursor has the rest of the current page of some slots of one group.
type scanCursor[T any] struct {
	fetchedPage[T]
	route
	pageBytes uint32
	// pages has only one page until isContinued is set.
	pages       <-chan fetchedPage[T]
	isContinued bool
	// successors have the pages after the first.
	successors []*scanCursor[T]
	// after is that of the next request. It belongs to the fetching goroutine until that has sent its last page or an error.
	after string
}

func (s scan[T]) startCursor(fetches prefetcher[T], cursor *scanCursor[T]) *scanCursor[T] {
	cursor.pages = fetches.startFetching(func(ctx context.Context) (elements []T, _ bool, err error) {
		var through string
		err = s.client.runWithPageTimeout(ctx, func(ctx context.Context) (err error) {
			elements, through, err = s.fetchPage(ctx, cursor.route, cursor.after, cursor.pageBytes)
			return err
		})
		if err == nil {
			cursor.after = through
		}
		return elements, cursor.isContinued && through != "", err
	})
	return cursor
}

// openCursors requests the first page from each owner of slots.
func (s scan[T]) openCursors(fetches prefetcher[T], slots cluster.SlotSet, after string) (cursors []*scanCursor[T]) {
	routes := s.client.planRoutes(slots)
	if s.isByRange {
		routes = s.client.splitByRange(routes)
	}
	for _, destination := range routes {
		cursor := &scanCursor[T]{route: destination, pageBytes: destination.computePageBytes(), isContinued: s.isByRange, after: after}
		cursors = append(cursors, s.startCursor(fetches, cursor))
	}
	return cursors
}

// openFirstCursors is openCursors for all slots.
func (s scan[T]) openFirstCursors(fetches prefetcher[T]) (cursors []*scanCursor[T], err error) {
	if s.fetchFirstPages == nil {
		return s.openCursors(fetches, cluster.AllSlots, s.client.startAfter), nil
	}
	var firstPages []firstPage[T]
	err = s.client.runWithPageTimeout(fetches.ctx, func(ctx context.Context) (err error) {
		firstPages, err = s.fetchFirstPages(ctx)
		return err
	})
	for _, first := range firstPages {
		if !first.isFetched {
			cursors = append(cursors, s.openCursors(fetches, first.slots, "")...)
		} else if len(first.elements) > 0 || first.through != "" {
			pages := make(chan fetchedPage[T], 1)
			pages <- fetchedPage[T]{elements: first.elements}
			cursors = append(cursors, &scanCursor[T]{route: first.route, pageBytes: first.computePageBytes(), pages: pages, after: first.through})
		}
	}
	return cursors, err
}

// openSuccessors continues after the page of first. It returns the bytes that it has acquired from splitBudget.
func (s scan[T]) openSuccessors(fetches prefetcher[T], first *scanCursor[T]) (acquiredBytes int64) {
	count := max(min(maxCursorsPerGroup, protocol.MaxScanPageBytes/int(first.pageBytes), first.slots.Len()), 1)
	if acquiredBytes = int64(count-1) * int64(first.pageBytes); !splitBudget.TryAcquire(acquiredBytes) {
		count, acquiredBytes = 1, 0
	}
	for remaining := first.slots; count > 0; count-- {
		part := route{slots: remaining.TakeFirst(remaining.Len() / count), viewVersion: first.viewVersion}
		successor := &scanCursor[T]{route: part, pageBytes: first.pageBytes, isContinued: true, after: first.after}
		first.successors, remaining = append(first.successors, s.startCursor(fetches, successor)), remaining.Subtract(part.slots)
	}
	return acquiredBytes
}

// insertCursor keeps cursors sorted by their first paths.
func (s scan[T]) insertCursor(cursors []*scanCursor[T], inserted *scanCursor[T]) []*scanCursor[T] {
	index, _ := slices.BinarySearchFunc(cursors, s.getPath(&inserted.elements[0]), func(cursor *scanCursor[T], path string) int {
		return strings.Compare(s.getPath(&cursor.elements[0]), path)
	})
	return slices.Insert(cursors, index, inserted)
}

func (s scan[T]) iterate(ctx context.Context) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		fetches := newPrefetcher[T](ctx)
		defer fetches.stop()
		var splitBytes int64
		defer func() { splitBudget.Release(splitBytes) }()
		var ready []*scanCursor[T]
		awaited, err := s.openFirstCursors(fetches)
		if err != nil {
			yield(*new(T), err)
			return
		}
		// An element is yielded only while no group's page is awaited.
		for len(awaited)+len(ready) > 0 {
			var cursor *scanCursor[T]
			if len(awaited) > 0 {
				cursor, awaited = awaited[0], awaited[1:]
				switch cursor.fetchedPage = <-cursor.pages; {
				case errors.Is(cursor.err, errRedirected):
					awaited = append(awaited, s.openCursors(fetches, cursor.slots, cursor.after)...)
					continue
				case cursor.err != nil:
					yield(*new(T), cursor.err)
					return
				case !cursor.isContinued && cursor.after != "":
					splitBytes += s.openSuccessors(fetches, cursor)
				}
			} else {
				cursor = ready[0]
				if ready = slices.Delete(ready, 0, 1); !s.yieldRun(cursor, ready, yield) {
					return
				}
			}
			if len(cursor.elements) > 0 {
				ready = s.insertCursor(ready, cursor)
			} else if cursor.hasMore {
				awaited = append(awaited, cursor)
			} else {
				awaited = append(awaited, cursor.successors...)
			}
		}
	}
}

// yieldRun yields the elements of cursor that precede those of the others.
func (s scan[T]) yieldRun(cursor *scanCursor[T], others []*scanCursor[T], yield func(T, error) bool) bool {
	for len(cursor.elements) > 0 && (len(others) == 0 || s.getPath(&cursor.elements[0]) <= s.getPath(&others[0].elements[0])) {
		if !yield(cursor.elements[0], nil) {
			return false
		}
		cursor.elements = cursor.elements[1:]
	}
	return true
}
