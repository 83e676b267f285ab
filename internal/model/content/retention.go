package content

import (
	"math"
	"strings"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// maxRetainedBytes bounds the content that a process has read and not yet saved against.
const maxRetainedBytes = 256 << 20

// retentionList keeps a delta base from its read until its save, whatever the size of the reader's cache,
// whose memory it shares. Beyond byteLimit it drops the oldest read, since many reads are followed by no save.
type retentionList struct {
	mutex                sync.Mutex
	bases                *simplelru.LRU[nameKey, *retainedBase]
	usedBytes, byteLimit int
}

type retainedBase struct {
	Base
	// readCount is the number of reads that no save has followed yet.
	readCount int
}

var retainedBases = newRetentionList(maxRetainedBytes)

func measureRetainedBytes(key nameKey, base Base) int {
	return cap(base.Data) + len(key.Path) + 2*itemOverheadBytes
}

func newRetentionList(byteLimit int) *retentionList {
	l := &retentionList{byteLimit: byteLimit}
	l.bases = mustConstruct(simplelru.NewLRU(math.MaxInt, func(key nameKey, dropped *retainedBase) {
		l.usedBytes -= measureRetainedBytes(key, dropped.Base)
	}))
	return l
}

func (l *retentionList) retainBase(key nameKey, base Base) {
	key.Path = strings.Clone(key.Path)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if retained, found := l.bases.Get(key); found {
		retained.readCount++
		return
	}
	l.bases.Add(key, &retainedBase{base, 1})
	for l.usedBytes += measureRetainedBytes(key, base); l.usedBytes > l.byteLimit; {
		l.bases.RemoveOldest()
	}
}

func (l *retentionList) findBase(key nameKey) Base {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if retained, found := l.bases.Peek(key); found {
		return retained.Base
	}
	return Base{}
}

func (l *retentionList) releaseBase(key nameKey) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if retained, found := l.bases.Peek(key); found {
		if retained.readCount--; retained.readCount == 0 {
			l.bases.Remove(key)
		}
	}
}
