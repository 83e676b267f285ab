package history

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/protocol/block"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

const (
	// Up to maxListedDirectoryCount directories of one change get a listing each, concurrentLookupCount at a time. More are batched.
	maxListedDirectoryCount, concurrentLookupCount = 256, 16
	// For outageDuration after a scan has preceded the slots, an outage counts as the same one, and has had its scanDelay.
	outageDuration = 5 * time.Second
	// namedWinnerBytes is the memory of a namedWinner, without its agent's name.
	namedWinnerBytes = 24
)

// searchCaches are replaced as a whole, so that a search in progress adds nothing of a diverged history to the new ones.
type searchCaches struct {
	// winners has an element for each conflict of a change with deferred winners, by the history hash after the change.
	winners *boundedCache[change.Hash, []namedWinner]
	// agents is keyed by a winner's position. A winner's block may be far larger than the losers'.
	agents *boundedCache[uint64, string]
	// summaries is keyed by rangeSummary.after.
	summaries *boundedCache[uint64, *rangeSummary]
}

func newSearchCaches() *searchCaches {
	return &searchCaches{
		winners:   newBoundedCache[change.Hash, []namedWinner](32<<20, time.Hour),
		agents:    newBoundedCache[uint64, string](8<<20, time.Minute),
		summaries: newBoundedCache[uint64, *rangeSummary](128<<20, time.Hour),
	}
}

type namedWinner struct {
	position uint64
	agent    string
}

// winnerQuery asks for the winners that a resolver has deferred. They depend only on the history before the change, so they never vary.
type winnerQuery struct {
	// position precedes the change.
	position uint64
	// The winner of each of absentPaths is its last deletion. That of each of
	// directories wrote the first file below it, in byte order, that is not in deletedPaths.
	absentPaths, directories, deletedPaths map[string]bool
}

// winnerPositions maps the paths of a winnerQuery that have a winner to its position.
type winnerPositions = map[string]uint64

func newWinnerQuery(position uint64, record *block.Record) *winnerQuery {
	query := &winnerQuery{position - 1, map[string]bool{}, map[string]bool{}, map[string]bool{}}
	for _, conflict := range record.Conflicts {
		switch path := record.Header.Operations[conflict.Operation].Path; {
		case !conflict.Deferred:
		case conflict.Reason == change.VersionMismatch:
			query.absentPaths[path] = true
		default:
			query.directories[path] = true
		}
	}
	for index := range record.Header.Operations {
		if operation := &record.Header.Operations[index]; operation.Kind == change.Delete && len(query.directories) > 0 {
			query.deletedPaths[operation.Path] = true
		}
	}
	return query
}

// ExpandChange returns a change of source with all its winners.
func (h *History) ExpandChange(ctx context.Context, source *block.Block, position uint64) (change.Published, error) {
	published, record := source.GetPublished(position), source.GetRecord(position)
	if !record.HasDeferredWinner() || position == 1 {
		return published, nil
	}
	cache := h.searchCaches.Load().winners
	winners, found := cache.findValue(published.HistoryHash)
	if !found {
		key := published.HistoryHash
		search := func(ctx context.Context) ([]namedWinner, error) {
			winners, byteCount, err := h.findNamedWinners(ctx, position, record)
			if err == nil {
				cache.addValue(key, winners, byteCount)
			}
			return winners, err
		}
		var err error
		winners, err = transport.RunSuspended(ctx, func(ctx context.Context) ([]namedWinner, error) {
			return h.searches.runSearch(ctx, key, search)
		})
		if err != nil {
			return change.Published{}, convertWinnerError(position, err)
		}
	}
	for index, winner := range winners {
		if conflict := &published.Conflicts[index]; record.Conflicts[index].Deferred {
			conflict.Position, conflict.Agent = winner.position, winner.agent
		}
	}
	return published, nil
}

// ExpandChanges is ExpandChange for each of references. It runs up to concurrentLookupCount searches at a time.
func (h *History) ExpandChanges(ctx context.Context, references []block.Reference) (_ []change.Published, err error) {
	changes := make([]change.Published, len(references))
	var searchIndexes []int
	for index, reference := range references {
		if h.needsSearch(reference) {
			searchIndexes = append(searchIndexes, index)
		} else if changes[index], err = h.ExpandChange(ctx, reference.Source, reference.Position); err != nil {
			return nil, err
		}
	}
	if len(searchIndexes) == 0 {
		return changes, nil
	}
	return transport.RunSuspended(ctx, func(ctx context.Context) ([]change.Published, error) {
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(concurrentLookupCount)
		for _, index := range searchIndexes {
			group.Go(func() (err error) {
				if err = ctx.Err(); err == nil {
					changes[index], err = h.ExpandChange(ctx, references[index].Source, references[index].Position)
				}
				return err
			})
		}
		return changes, group.Wait()
	})
}

func (h *History) needsSearch(reference block.Reference) bool {
	if !reference.Source.GetRecord(reference.Position).HasDeferredWinner() {
		return false
	}
	_, found := h.searchCaches.Load().winners.findValue(reference.Source.GetHead(reference.Position).HistoryHash)
	return !found
}

// findNamedWinners returns the winner of every conflict of record, since another resolver may defer others, and their memory.
func (h *History) findNamedWinners(ctx context.Context, position uint64, record *block.Record) (_ []namedWinner, byteCount int, _ error) {
	query := newWinnerQuery(position, record)
	positions, err := h.findWinners(ctx, query)
	if err != nil {
		return nil, 0, err
	}
	agents, err := h.readAgents(ctx, query, positions)
	if err != nil {
		return nil, 0, err
	}
	winners := make([]namedWinner, len(record.Conflicts))
	for index, conflict := range record.AppendConflicts(nil) {
		winners[index] = namedWinner{conflict.Position, strings.Clone(conflict.Agent)}
		if record.Conflicts[index].Deferred {
			winners[index] = namedWinner{positions[conflict.Path], agents[positions[conflict.Path]]}
		}
		byteCount += namedWinnerBytes + len(winners[index].agent)
	}
	return winners, byteCount, nil
}

func (h *History) readAgents(ctx context.Context, query *winnerQuery, winners winnerPositions) (map[uint64]string, error) {
	agents, err := h.readCollectedAgents(ctx, query, winners)
	if err != nil {
		return nil, err
	}
	cache := h.searchCaches.Load().agents
	positions := slices.DeleteFunc(slices.Compact(slices.Sorted(maps.Values(winners))), func(position uint64) bool {
		if agent, found := cache.findValue(position); found {
			agents[position] = agent
		}
		return agents[position] != ""
	})
	blocks := h.openPositions(positions)
	blocks.isForWinners = true
	for _, position := range positions {
		source, err := blocks.seekPosition(ctx, position)
		if err != nil {
			return nil, err
		}
		agents[position] = strings.Clone(source.GetRecord(position).Agent)
		cache.addValue(position, agents[position], len(agents[position]))
	}
	return agents, nil
}

func (h *History) findWinners(ctx context.Context, query *winnerQuery) (winnerPositions, error) {
	delay := scanDelay
	if last := h.lastScanTime.Load(); last != nil && time.Since(*last) < outageDuration {
		delay = 0
	}
	lookUp := func(ctx context.Context) (winnerPositions, error) { return h.lookUpWinners(ctx, query) }
	return lookUpOrScan(ctx, delay, lookUp, func(ctx context.Context) (winnerPositions, error) {
		winners, err := h.scanForWinners(ctx, query)
		if err == nil && ctx.Err() == nil {
			h.lastScanTime.Store(new(time.Now()))
		}
		return winners, err
	})
}

func (h *History) lookUpWinners(ctx context.Context, query *winnerQuery) (winnerPositions, error) {
	winners := winnerPositions{}
	if _, err := h.lookUpBatch(ctx, query, newSlotQueries(query.absentPaths, false), winners); err != nil {
		return nil, err
	}
	directories := newSlotQueries(query.directories, true)
	for len(directories) > maxListedDirectoryCount {
		var err error
		if directories, err = h.lookUpBatch(ctx, query, directories, winners); err != nil {
			return nil, err
		}
	}
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentLookupCount)
	for _, directory := range directories {
		group.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			position, err := h.findFirstFile(ctx, query, directory.Path)
			mutex.Lock()
			defer mutex.Unlock()
			if position != 0 {
				winners[directory.Path] = position
			}
			return err
		})
	}
	return winners, group.Wait()
}

func newSlotQueries(paths map[string]bool, isDirectory bool) []protocol.WinnerQuery {
	queries := make([]protocol.WinnerQuery, 0, len(paths))
	for _, path := range slices.Sorted(maps.Keys(paths)) {
		queries = append(queries, protocol.WinnerQuery{Path: path, IsDirectory: isDirectory})
	}
	return queries
}

// lookUpBatch adds to winners. For each file that it finds and that the change deletes, it returns the query for the next.
func (h *History) lookUpBatch(
	ctx context.Context, query *winnerQuery, batch []protocol.WinnerQuery, winners winnerPositions,
) (remaining []protocol.WinnerQuery, _ error) {
	if len(batch) == 0 {
		return nil, nil
	}
	results, err := h.slots.FindWinners(ctx, h.selectTree(query), batch)
	if err != nil {
		return nil, err
	}
	for index, winner := range results {
		if query.deletedPaths[winner.Path] {
			remaining = append(remaining, protocol.WinnerQuery{Path: batch[index].Path, IsDirectory: true, After: winner.Path})
		} else if winner.Position != 0 {
			winners[batch[index].Path] = winner.Position
		}
	}
	return remaining, nil
}
