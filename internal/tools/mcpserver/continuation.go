package mcpserver

import (
	"context"

	"github.com/civet-labs/cutlog/client"
)

// maxContinuationCount bounds tools.continuations.
const maxContinuationCount = 1024

// continuation identifies a page of a file or of a listing.
type continuation struct {
	// at is set for the calls that repeat it, because the head and a tag can move between pages.
	path, at      string
	isListing     bool
	depth, offset uint64
}

type continuedPosition struct {
	position uint64
	// isOfHead means that no previous page's call had at. A call without one continues such a read before any other.
	isOfHead bool
}

func (t *tools) openPageSnapshot(ctx context.Context, at string, page continuation) (client.Snapshot, error) {
	page.at = at
	if continued, isContinued := t.continuations.Peek(page); isContinued {
		return t.store.NewSnapshot(continued.position), nil
	}
	return t.store.OpenSnapshot(ctx, at)
}

// dropHistoricalContinuations follows a save, after which a call without at does not continue a read that had one.
func (t *tools) dropHistoricalContinuations() {
	for _, page := range t.continuations.Keys() {
		if continued, _ := t.continuations.Peek(page); !continued.isOfHead && page.at == "" {
			t.continuations.Remove(page)
		}
	}
}

// recordContinuation follows a successful read of page. A second read of it is a new one, and expects the head.
func (t *tools) recordContinuation(at string, page continuation, snapshot client.Snapshot, result map[string]any) {
	continued, isContinued := t.continuations.Peek(page)
	isOfHead := at == "" && (!isContinued || continued.isOfHead)
	if continued.position == snapshot.Position() {
		t.continuations.Remove(page)
	}
	nextOffset, _ := result["next_offset"].(uint64)
	if repeated := page; at != "" {
		repeated.at = at
		t.continuations.Remove(repeated)
		if repeated.offset = nextOffset; nextOffset != 0 {
			t.continuations.Add(repeated, continuedPosition{position: snapshot.Position()})
		}
	}
	page.offset = nextOffset
	if other, _ := t.continuations.Peek(page); page.offset != 0 && (isOfHead || !other.isOfHead) {
		t.continuations.Add(page, continuedPosition{snapshot.Position(), isOfHead})
	}
}
