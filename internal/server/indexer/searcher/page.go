package searcher

import (
	"context"
	"errors"

	"golang.org/x/sync/semaphore"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/search"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/server/indexer/searchindex"
)

const (
	// batchSize candidates are read at a time.
	batchSize = 64
	// listingBytes bounds one listing of the store.
	listingBytes = 128 << 10
	// Each page decodes its first file again, so the matches of a large file take at most about maxPagesPerFile pages.
	maxPagesPerFile = 32
)

// pageBuilder computes one page. Its After is the path through which the results are complete.
type pageBuilder struct {
	protocol.SearchPage
	searcher  *Searcher
	query     *search.Query
	pattern   compiledPattern
	selection searchindex.Selection
	shard     *searchindex.Shard
	permits   permits
	// fetches depends on whether the index has the position.
	fetches             *semaphore.Weighted
	byteCount, maxBytes int
}

func (b *pageBuilder) isFull() bool {
	return b.byteCount >= b.maxBytes || b.permits.getWorkDuration() >= b.searcher.pageDuration
}

func (b *pageBuilder) fillPage(ctx context.Context) error {
	after := b.query.StartAfter
	if b.query.StartAfterLine != 0 && change.ValidatePath(after) == nil {
		// This precedes that path. The rare paths in between are skipped below.
		after = after[:len(after)-1] + string([]byte{after[len(after)-1] - 1, 0xff})
	}
	for {
		candidates, through, err := b.listCandidates(ctx, after)
		for err == nil && len(candidates) > 0 {
			if candidates[0].Path < b.query.StartAfter {
				candidates = candidates[1:]
				continue
			}
			var count int
			if count, err = b.searchBatch(ctx, candidates[:min(len(candidates), batchSize)]); err == nil && b.isFull() {
				return nil
			}
			candidates = candidates[count:]
		}
		if err != nil {
			return err
		}
		if after, b.After = through, through; after == "" || after >= b.query.StartAfter && b.isFull() {
			return nil
		}
		if err := ctx.Err(); err != nil {
			return err
		}
	}
}

// readStore tries readLocal, and otherwise gives up the processor for read.
func readStore[Request, Response any](
	ctx context.Context, held *permits, fetches *semaphore.Weighted, request *Request,
	readLocal, read func(context.Context, *Request) (*Response, error),
) (*Response, error) {
	held.yieldProcessor()
	response, err := readLocal(ctx, request)
	if errors.Is(err, ErrNotLocal) {
		err = held.runFetch(ctx, fetches, func() (err error) {
			response, err = read(ctx, request)
			return err
		})
	}
	return response, err
}

func (b *pageBuilder) listCandidates(ctx context.Context, after string) (_ []searchindex.Candidate, through string, _ error) {
	b.fetches = b.searcher.scheduler.recentFetches
	if candidates, through, hasTree := b.shard.ListCandidates(&b.selection, after, batchSize); hasTree {
		return candidates, through, nil
	}
	b.fetches = b.searcher.scheduler.oldFetches
	page, err := readStore(ctx, &b.permits, b.fetches, &protocol.ReadTree{
		Slots: b.selection.Slots, Position: b.selection.Position, Prefix: b.selection.Prefix, After: after, MaxPageBytes: listingBytes,
	}, b.searcher.store.ListLocalFiles, b.searcher.store.ListFiles)
	if err != nil {
		return nil, "", err
	}
	return b.shard.SelectCandidates(&b.selection, page.Files), page.After, nil
}

// searchBatch searches the first candidates, and returns their count. It ends early only when the page is full.
func (b *pageBuilder) searchBatch(ctx context.Context, candidates []searchindex.Candidate) (count int, _ error) {
	request := &protocol.ReadFiles{
		At: protocol.PositionSelector{Position: b.selection.Position}, Files: make([]protocol.FileQuery, len(candidates)), WithContent: true,
	}
	for index := range candidates {
		request.Files[index].Path = candidates[index].Path
	}
	response, err := readStore(ctx, &b.permits, b.fetches, request, b.searcher.store.ReadLocalFiles, b.searcher.store.ReadFiles)
	if err != nil {
		return 0, err
	}
	for index := range response.Files {
		file, candidate := &response.Files[index], &candidates[index]
		if file.Version != candidate.Version {
			b.searcher.DropSlots(b.selection.Slots)
			return 0, apierror.New(apierror.Unavailable, "the search index has version %d of %q at position %d, but the slot has version %d",
				candidate.Version, candidate.Path, b.selection.Position, file.Version)
		}
		if err := b.searchFile(ctx, file); err != nil {
			return 0, err
		}
		if b.After, count = file.Path, count+1; b.byteCount >= b.maxBytes {
			break
		}
	}
	return count, nil
}

func (b *pageBuilder) addResult(result protocol.SearchResult) {
	b.Results, b.byteCount = append(b.Results, result), b.byteCount+result.EstimateSize()
}

func (b *pageBuilder) searchFile(ctx context.Context, file *protocol.StoredFile) (err error) {
	defer transport.ReportComputation(ctx, file.Size)()
	b.searcher.ReadFileCount.Add(1)
	b.searcher.ReadByteCount.Add(file.Size)
	decodeError := b.shard.VisitContent(file, b.selection.Condition, func(data []byte) {
		err = b.pattern.VisitMatches(ctx, b.query, &file.Entry, data, func(match search.Match) bool {
			if b.addResult(protocol.SearchResult{Match: match}); b.byteCount >= max(b.maxBytes, len(data)/maxPagesPerFile) {
				b.AfterLine = match.Line
			}
			return b.AfterLine == 0
		})
	})
	if decodeError != nil {
		b.addResult(protocol.SearchResult{Match: search.Match{Path: file.Path, Version: file.Version}, IsUndecoded: true})
	}
	return err
}
