package history

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/protocol/block"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

const (
	// A follower without a match gets its progress after progressInterval, or after followTimeout if there is none.
	progressInterval = 250 * time.Millisecond
	followTimeout    = time.Second
	// followDelay collects changes for the followers.
	followDelay = 2 * time.Millisecond
	// Each round costs a call to a resolver and one from each follower. After followBurstCount, rounds are followInterval apart.
	followInterval, followBurstCount = 25 * time.Millisecond, 16
	// laggingFollowDelay lets a hedged request move a follower to an indexer that does not lag.
	laggingFollowDelay = 200 * time.Millisecond
)

// filterGroup is the waiting followers that have one filter. It ends at the filter's next match.
type filterGroup struct {
	filter        protocol.Filter
	followerCount int
	// matchPosition is set before matched is closed.
	matched       chan struct{}
	matchPosition uint64
}

// followerTable lets one goroutine read the new blocks for all followers, and apply each distinct filter once.
// A follower is woken only for a match, so one whose filter matches nothing costs nearly nothing.
type followerTable struct {
	mutex  sync.Mutex
	groups map[protocol.Filter]*filterGroup
	// While isRunning, the groups have seen the positions through position.
	isRunning bool
	position  uint64
	lastUse   time.Time
}

// joinGroup returns the group of filter, which covers the positions after the returned one.
func (h *History) joinGroup(filter protocol.Filter) (*filterGroup, uint64) {
	t := &h.followers
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.isRunning {
		t.isRunning, t.position, t.groups = true, h.position.Get(), map[protocol.Filter]*filterGroup{}
		go h.runFanOut(t.position)
	}
	group := t.groups[filter]
	if group == nil {
		group = &filterGroup{filter: filter, matched: make(chan struct{})}
		t.groups[filter] = group
	}
	group.followerCount++
	return group, t.position
}

func (t *followerTable) leaveGroup(group *filterGroup) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if group.followerCount--; group.followerCount == 0 && t.groups[group.filter] == group {
		delete(t.groups, group.filter)
	}
	t.lastUse = time.Now()
}

// getProgress returns the first position that group has not excluded, and the last one that has been read.
func (t *followerTable) getProgress(group *filterGroup) (next, through uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if group.matchPosition != 0 {
		return group.matchPosition, t.position
	}
	return t.position + 1, t.position
}

// applyFilters covers the positions through the given one, with consecutive blocks.
func (t *followerTable) applyFilters(blocks []*block.Block, through uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, source := range blocks {
		first, last := max(t.position, source.After.Position)+1, min(through, source.Through.Position)
		for _, group := range t.groups {
			for position := first; position <= last && group.matchPosition == 0; position++ {
				if matchFilter(&group.filter, source.GetRecord(position)) {
					t.endGroup(group, position)
				}
			}
		}
		t.position = last
	}
}

func (t *followerTable) endGroup(group *filterGroup, matchPosition uint64) {
	group.matchPosition = matchPosition
	close(group.matched)
	delete(t.groups, group.filter)
}

// stopIfUseless reports whether the fan-out must end, because nobody follows or the feed has gone back.
func (t *followerTable) stopIfUseless(feedPosition uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if feedPosition >= t.position && (len(t.groups) > 0 || time.Since(t.lastUse) < followTimeout) {
		return false
	}
	for _, group := range t.groups {
		t.endGroup(group, t.position+1)
	}
	t.isRunning = false
	return true
}

func (h *History) runFanOut(position uint64) {
	rounds, isBehind := rate.NewLimiter(rate.Every(followInterval), followBurstCount), false
	for !h.followers.stopIfUseless(h.position.Get()) {
		ctx, cancel := context.WithTimeout(context.Background(), followTimeout)
		err := h.position.Wait(ctx, position+1)
		if cancel(); err != nil {
			continue
		}
		if !isBehind {
			time.Sleep(max(followDelay, rounds.Reserve().Delay()))
		}
		feedPosition := h.position.Get()
		through := min(feedPosition, position+pageWork)
		blocks := h.readNewBlocks(position, through)
		if len(blocks) == 0 {
			time.Sleep(laggingFollowDelay)
			continue
		}
		position = min(through, blocks[len(blocks)-1].Through.Position)
		h.followers.applyFilters(blocks, position)
		isBehind = position < feedPosition
	}
}

// readNewBlocks returns the first blocks of a range: those of one response, or none after a failure.
func (h *History) readNewBlocks(after, through uint64) (blocks []*block.Block) {
	reader := blockReader{history: h, remaining: protocol.ReadBlocks{From: after + 1, To: through}}
	for !reader.remaining.IsEmpty() && (len(blocks) == 0 || len(reader.fetched) > 0) {
		source, err := reader.readBlock(context.Background())
		if err != nil {
			break
		}
		blocks = append(blocks, source)
	}
	return blocks
}

func waitForEvent(ctx context.Context, event <-chan struct{}, timeout time.Duration) (hasOccurred bool, err error) {
	err = transport.Suspend(ctx, func() {
		select {
		case <-event:
			hasOccurred = true
		case <-time.After(timeout):
		case <-ctx.Done():
		}
	})
	return hasOccurred, err
}

// followHistory returns the matches from query.From on, after a bounded wait for one.
// If the feed has not reached query.From-1, the page's Next is below query.From.
func (h *History) followHistory(ctx context.Context, query protocol.HistoryQuery) (*protocol.HistoryPage, error) {
	if h.slots.IsLagging() {
		if _, err := waitForEvent(ctx, nil, laggingFollowDelay); err != nil {
			return nil, err
		}
	}
	group, position := h.joinGroup(query.Filter)
	defer h.followers.leaveGroup(group)
	// A follower that is nearly current reads only blocks, and so depends on no group of indexers.
	query.To, query.NewestFirst = position, false
	if page, err := h.readPage(ctx, query, pageWork); err != nil || len(page.Changes) > 0 || page.Next <= position {
		return page, err
	}
	for waitTime := progressInterval; ; waitTime += progressInterval {
		hasMatch, err := waitForEvent(ctx, group.matched, progressInterval)
		if err != nil {
			return nil, err
		}
		next, through := h.followers.getProgress(group)
		if through >= query.From {
			query.From, query.To = max(query.From, next), through
			return h.readPage(ctx, query, pageWork)
		}
		if hasMatch {
			return h.waitForStart(ctx, query.From)
		}
		if waitTime >= followTimeout {
			return &protocol.HistoryPage{Next: through + 1}, nil
		}
	}
}

// waitForStart keeps a follower that starts in the future from polling at the rate of the earlier matches.
func (h *History) waitForStart(ctx context.Context, from uint64) (*protocol.HistoryPage, error) {
	err := transport.Suspend(ctx, func() {
		ctx, cancel := context.WithTimeout(ctx, followTimeout)
		defer cancel()
		_ = h.position.Wait(ctx, from) // after a timeout, the page says so
	})
	return &protocol.HistoryPage{Next: min(from, h.position.Get()+1)}, err
}
