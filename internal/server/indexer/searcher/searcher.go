package searcher

import (
	"context"
	"errors"
	"iter"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/model/search"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/retry"
	"github.com/civet-labs/cutlog/internal/server/indexer/searchindex"
)

const (
	maxIndexBytes      = 1 << 30
	compactionInterval = time.Second
	// The index of another member's range stays for maxIdleCompactionCount compactions after its last search.
	maxIdleCompactionCount = 60
	// A page waits maxLoadWait for a new shard of the index, and then lists the store.
	maxLoadWait     = 200 * time.Millisecond
	maxPatternCount = 128
	// A load's turn is longer than those of the pages, which cannot keep their filters until it ends.
	loadTurnDuration = 100 * time.Millisecond
)

// ErrNotLocal means that a read needs the log servers or the archive.
var ErrNotLocal = errors.New("the read needs another node")

// Store is the indexer's slots.
type Store interface {
	// GetHead returns the head through which a slot is complete.
	GetHead(cluster.Slot) change.Head
	// ListFiles returns one page of entries, once the slots are complete through the request's position.
	ListFiles(context.Context, *protocol.ReadTree) (*protocol.TreePage, error)
	// ReadFiles returns the first files with their content: at least one.
	ReadFiles(context.Context, *protocol.ReadFiles) (*protocol.Files, error)
	// ListLocalFiles and ReadLocalFiles fail with ErrNotLocal instead of waiting.
	ListLocalFiles(context.Context, *protocol.ReadTree) (*protocol.TreePage, error)
	ReadLocalFiles(context.Context, *protocol.ReadFiles) (*protocol.Files, error)
	GetRetention() *cluster.Retention
	// HasPointBacklog reports whether point reads are waiting for a permit.
	HasPointBacklog() bool
	// IsFirstMember reports whether searches of slots ask this indexer first.
	IsFirstMember(slots cluster.SlotSet) bool
}

// Searcher is safe for concurrent use.
type Searcher struct {
	// Index must get every row that the store does, and lose the slots that it drops.
	*searchindex.Index
	lifetime  context.Context
	store     Store
	scheduler *scheduler
	// patterns keeps the automata of recent searches between their pages.
	patterns     *lru.Cache[string, compiledPattern]
	pageDuration time.Duration
	pageBytes    int
	// purgeGeneration belongs to Run.
	purgeGeneration uint64

	// PurgedGeneration is that of the last retention that Run has seen. After a purge, the index has no filter of removed content.
	PurgedGeneration atomic.Uint64
	// ReadFileCount and ReadByteCount measure the content that was decoded.
	ReadFileCount, ReadByteCount atomic.Uint64
}

type compiledPattern struct {
	*search.Pattern
	condition searchindex.Condition
}

// New returns a Searcher whose background work ends with lifetime.
func New(lifetime context.Context, store Store) *Searcher {
	patterns, _ := lru.New[string, compiledPattern](maxPatternCount) // fails only for a size below 1
	s := &Searcher{
		lifetime: lifetime, store: store, scheduler: newScheduler(store.HasPointBacklog), patterns: patterns,
		pageDuration: 20 * time.Millisecond, pageBytes: protocol.SearchPageBytes,
	}
	s.Index = searchindex.New(scheduledTree{store, s.scheduler}, maxIndexBytes)
	retention := store.GetRetention()
	s.purgeGeneration = retention.PurgeGeneration
	s.PurgedGeneration.Store(retention.Generation)
	return s
}

// scheduledTree makes the loads of the index share the permits of the pages.
type scheduledTree struct {
	Store
	scheduler *scheduler
}

func (t scheduledTree) ListPages(ctx context.Context, request protocol.ReadTree) iter.Seq2[*protocol.TreePage, error] {
	return func(yield func(*protocol.TreePage, error) bool) {
		held := permits{scheduler: t.scheduler}
		defer held.releaseAll()
		for {
			if time.Since(held.startTime) >= loadTurnDuration {
				held.releaseAll()
				if err := held.waitForTurn(ctx, t.scheduler.loads); err != nil {
					yield(nil, err)
					return
				}
			}
			page, err := readStore(ctx, &held, t.scheduler.oldFetches, &request, t.ListLocalFiles, t.ListFiles)
			if !yield(page, err) || err != nil || page.After == "" {
				return
			}
			if request.After = page.After; held.fetches != nil {
				held.releaseAll()
			}
		}
	}
}

// Run maintains the index until ctx ends.
func (s *Searcher) Run(ctx context.Context) error {
	for retry.Sleep(ctx, compactionInterval) {
		retention := s.store.GetRetention()
		if retention.PurgeGeneration != s.purgeGeneration {
			s.DropSlots(cluster.AllSlots)
			s.purgeGeneration = retention.PurgeGeneration
		}
		s.PurgedGeneration.Store(retention.Generation)
		s.Compact()
		s.DropIdleShards(maxIdleCompactionCount, s.store.IsFirstMember)
	}
	return nil
}

// GetWorkSeconds returns the processor time of pages and loads.
func (s *Searcher) GetWorkSeconds() float64 {
	return time.Duration(s.scheduler.workDuration.Load()).Seconds()
}

// AppendRows is that of the index. Searches also yield to the saves that it reports.
func (s *Searcher) AppendRows(slots cluster.SlotSet, after, through uint64, rows []protocol.SlotRow) {
	if s.Index.AppendRows(slots, after, through, rows); len(rows) > 0 {
		s.scheduler.lastWriteTime.Store(time.Now().UnixNano())
	}
}

func (s *Searcher) compilePattern(query *search.Query) (compiled compiledPattern, err error) {
	compiled, isCached := s.patterns.Get(query.FormatExpression())
	if isCached {
		return compiled, nil
	}
	if compiled.Pattern, err = query.CompilePattern(); err == nil {
		compiled.condition = searchindex.NewCondition(compiled.Pattern)
		s.patterns.Add(query.FormatExpression(), compiled)
	}
	return compiled, err
}

// SearchPage needs slots that are complete through the request's position. It waits, so a handler must be suspended.
func (s *Searcher) SearchPage(ctx context.Context, request *protocol.SearchFiles) (_ *protocol.SearchPage, err error) {
	if request.Slots.IsEmpty() || !protocol.GetSearchRange(request.Slots.GetFirst()).ContainsAll(request.Slots) {
		return nil, apierror.New(apierror.InvalidArgument, "the slots of a search must lie in one range of %d", protocol.SearchRangeSize)
	}
	page := &pageBuilder{searcher: s, query: &request.Query, permits: permits{scheduler: s.scheduler}}
	page.maxBytes = max(s.pageBytes*request.Slots.Len()/protocol.SearchRangeSize, 1)
	page.selection = searchindex.Selection{Slots: request.Slots, Position: request.Position}
	if page.selection.Prefix, err = change.NormalizePrefix(request.Prefix); err != nil {
		return nil, err
	}
	page.shard = s.OpenShard(s.lifetime, request.Slots)
	select {
	case <-page.shard.Loaded:
	case <-time.After(maxLoadWait):
	}
	defer page.permits.releaseAll()
	if err := page.permits.startPage(ctx, request.StartAfter == ""); err != nil {
		return nil, err
	}
	if page.pattern, err = s.compilePattern(page.query); err != nil {
		return nil, err
	}
	if page.selection.Glob, err = request.CompileGlob(); err != nil {
		return nil, err
	}
	page.selection.Condition = page.pattern.condition
	if err := page.fillPage(ctx); err != nil {
		return nil, err
	}
	return &page.SearchPage, nil
}
