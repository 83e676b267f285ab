package content

import (
	"math"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/hashicorp/golang-lru/v2/simplelru"
)

const (
	// maxRetainedBytes bounds the content that a process has read and not yet saved against.
	maxRetainedBytes = 256 << 20
	// An edit takes the lock of its path's shard up to seven times. With one lock for the process, the outcomes
	// of a saturated client waited behind thousands of reads (journal/saturated-client.md).
	retentionShardCount = 64
)

// retentionList keeps the delta bases of edits in progress, whatever the size of the reader's cache, whose memory it shares:
// by version from the read until the save, and then by path until the put applies or the path is read again.
// Beyond byteLimit it drops the oldest of all shards, since many reads are followed by no save, and some conflicts by no read.
type retentionList struct {
	shards               [retentionShardCount]retentionShard
	usedBytes, byteLimit atomic.Int64
	// useCount orders the bases of different shards.
	useCount atomic.Uint64
}

type retentionShard struct {
	mutex sync.Mutex
	bases *simplelru.LRU[nameKey, *retainedBase]
	// oldestUse is the lowest lastUse in bases, or math.MaxUint64.
	oldestUse atomic.Uint64
}

type retainedBase struct {
	Base
	// readCount is the number of reads that no save has followed yet.
	readCount int
	lastUse   uint64
}

var retainedBases = newRetentionList(maxRetainedBytes)

// RaiseRetentionLimit lets this process retain as much as processCount processes.
// It is for a proxy, or a load generator, that stands for them.
func RaiseRetentionLimit(processCount int) {
	retainedBases.byteLimit.Store(max(retainedBases.byteLimit.Load(), int64(processCount)*maxRetainedBytes))
}

func measureRetainedBytes(key nameKey, base Base) int64 {
	return int64(base.measureBytes() + len(key.Path) + itemOverheadBytes)
}

func newRetentionList(byteLimit int64) *retentionList {
	l := new(retentionList)
	l.byteLimit.Store(byteLimit)
	for index := range l.shards {
		l.shards[index].oldestUse.Store(math.MaxUint64)
		l.shards[index].bases = mustConstruct(simplelru.NewLRU(math.MaxInt, func(key nameKey, dropped *retainedBase) {
			l.usedBytes.Add(-measureRetainedBytes(key, dropped.Base))
		}))
	}
	return l
}

func (l *retentionList) lockShard(key nameKey) *retentionShard {
	shard := &l.shards[xxhash.Sum64String(key.Path)%retentionShardCount]
	shard.mutex.Lock()
	return shard
}

// unlock also updates oldestUse.
func (s *retentionShard) unlock() {
	oldestUse := uint64(math.MaxUint64)
	if _, oldest, found := s.bases.GetOldest(); found {
		oldestUse = oldest.lastUse
	}
	s.oldestUse.Store(oldestUse)
	s.mutex.Unlock()
}

func (l *retentionList) retainBase(key nameKey, base Base) {
	shard := l.lockShard(key)
	if retained, found := shard.bases.Get(key); found {
		retained.readCount, retained.lastUse = retained.readCount+1, l.useCount.Add(1)
	} else {
		l.addBase(shard, key, base)
	}
	shard.unlock()
	l.enforceLimit()
}

// replaceBase retains base for one releaseBase, whatever key had before.
func (l *retentionList) replaceBase(key nameKey, base Base) {
	shard := l.lockShard(key)
	shard.bases.Remove(key)
	l.addBase(shard, key, base)
	shard.unlock()
	l.enforceLimit()
}

// addBase needs the mutex of shard.
func (l *retentionList) addBase(shard *retentionShard, key nameKey, base Base) {
	key.Path = strings.Clone(key.Path)
	shard.bases.Add(key, &retainedBase{base, 1, l.useCount.Add(1)})
	l.usedBytes.Add(measureRetainedBytes(key, base))
}

func (l *retentionList) enforceLimit() {
	for l.usedBytes.Load() > l.byteLimit.Load() {
		oldest, oldestUse := &l.shards[0], uint64(math.MaxUint64)
		for index := range l.shards {
			if use := l.shards[index].oldestUse.Load(); use < oldestUse {
				oldest, oldestUse = &l.shards[index], use
			}
		}
		// Of the goroutines that have selected the same base, only the first drops one.
		if oldest.mutex.Lock(); oldest.oldestUse.Load() == oldestUse {
			oldest.bases.RemoveOldest()
		}
		oldest.unlock()
	}
}

func (l *retentionList) findBase(key nameKey) Base {
	shard := l.lockShard(key)
	defer shard.unlock()
	if retained, found := shard.bases.Peek(key); found {
		return retained.Base
	}
	return Base{}
}

func (l *retentionList) releaseBase(key nameKey) {
	shard := l.lockShard(key)
	defer shard.unlock()
	if retained, found := shard.bases.Peek(key); found {
		if retained.readCount--; retained.readCount == 0 {
			shard.bases.Remove(key)
		}
	}
}

func (l *retentionList) dropAll() {
	for index := range l.shards {
		shard := &l.shards[index]
		shard.mutex.Lock()
		shard.bases.Purge()
		shard.unlock()
	}
}
