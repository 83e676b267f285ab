package follow

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/wakeup"
	"github.com/civet-labs/cutlog/internal/protocol"
)

const (
	// Each page costs a call to a resolver and one from each follower. After pageBurstCount, pages are pageInterval apart.
	pageInterval, pageBurstCount = 50 * time.Millisecond, 8
	// A stream lags once it has not been at a resolver's head for lagTimeout, and is silent after that long without a response.
	lagTimeout = 4 * protocol.FollowWait
	// A stream ends when no follower has used it for idleTimeout.
	idleTimeout = 2 * lagTimeout
	// A stream that is maxLag positions behind a resolver restarts at its head.
	maxLag = 1 << 20
)

// stream is one run of requests to the resolvers, and the window of their last pages.
type stream struct {
	stop context.CancelFunc
	// lifetime ends with stop, which idleTimer calls.
	lifetime  context.Context
	idleTimer *time.Timer
	maxBytes  int
	// next is the position after the window, or 0 before the first response.
	next wakeup.Watermark

	mutex sync.Mutex
	// pages are consecutive, and end at end.
	pages     []*page
	end       change.Head
	byteCount int
	// responseTime is that of the last response, and headTime that of the last one that reached its resolver's head.
	responseTime, headTime time.Time
}

func startStream(resolvers Resolvers, maxBytes int) *stream {
	s := &stream{maxBytes: maxBytes}
	s.lifetime, s.stop = context.WithCancel(context.Background())
	s.idleTimer = time.AfterFunc(idleTimeout, s.stop)
	go s.fetchPages(resolvers)
	return s
}

func (s *stream) fetchPages(resolvers Resolvers) {
	limiter, isBehind := rate.NewLimiter(rate.Every(pageInterval), pageBurstCount), false
	for isBehind || limiter.Wait(s.lifetime) == nil {
		next := s.next.Get()
		response, err := resolvers.FollowBlocks(s.lifetime, &protocol.FollowBlocks{After: max(next, 1) - 1, OnlyHead: next == 0})
		isBehind = err == nil && s.addResponse(response)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pages = nil
}

func (s *stream) addResponse(response *protocol.BlockPage) (isBehind bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	head, hasBlocks := response.Head, len(response.Compressed) > 0
	// Other hashes at one position mean that a resolver has diverged. Its pages must not outlast its rebuild.
	isDiverged := hasBlocks && response.After != s.end || head.Position == s.end.Position && head != s.end
	if s.responseTime.IsZero() || isDiverged || head.Position > s.end.Position+maxLag {
		s.pages, s.byteCount, s.end = nil, 0, head
	} else if hasBlocks {
		s.appendPage(response)
	}
	s.next.Set(s.end.Position + 1)
	if s.responseTime, isBehind = time.Now(), s.end.Position < head.Position; !isBehind {
		s.headTime = s.responseTime
	}
	return isBehind
}

func (s *stream) appendPage(response *protocol.BlockPage) {
	const overheadBytes = 512
	response.Compressed = slices.Clone(response.Compressed) // it may alias a larger receive buffer
	s.pages, s.end = append(s.pages, newPage(response)), response.Through
	for s.byteCount += overheadBytes + len(response.Compressed); s.byteCount > s.maxBytes && len(s.pages) > 1; {
		s.byteCount -= overheadBytes + len(s.pages[0].Compressed)
		s.pages[0], s.pages = nil, s.pages[1:]
	}
}

// findPage returns the page that has position, or nil, and the last position of the window.
func (s *stream) findPage(position uint64) (_ *page, end uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := sort.Search(len(s.pages), func(index int) bool { return s.pages[index].Through.Position >= position })
	if index == len(s.pages) || s.pages[index].After.Position >= position {
		return nil, s.end.Position
	}
	return s.pages[index], s.end.Position
}

func (s *stream) getHealth() (isSilent, isLagging bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return time.Since(s.responseTime) >= lagTimeout, time.Since(s.headTime) >= lagTimeout
}
