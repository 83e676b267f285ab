package content

import (
	"math"
	"strings"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// maxRetainedBytes bounds the content that a process has read and not yet saved against.
const maxRetainedBytes = 256 << 20

// retentionList keeps the delta bases of edits in progress, whatever the size of the reader's cache, whose memory it shares:
// by version from the read until the save, and then by path until the put applies or the path is read again.
// Beyond byteLimit it drops the oldest, since many reads are followed by no save, and some conflicts by no read.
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

// RaiseRetentionLimit lets this process retain as much as processCount processes. It is for a load generator that simulates them.
func RaiseRetentionLimit(processCount int) {
	retainedBases.mutex.Lock()
	defer retainedBases.mutex.Unlock()
	retainedBases.byteLimit = max(retainedBases.byteLimit, processCount*maxRetainedBytes)
}

func measureRetainedBytes(key nameKey, base Base) int {
	return base.measureBytes() + len(key.Path) + itemOverheadBytes
}

func newRetentionList(byteLimit int) *retentionList {
	l := &retentionList{byteLimit: byteLimit}
	l.bases = mustConstruct(simplelru.NewLRU(math.MaxInt, func(key nameKey, dropped *retainedBase) {
		l.usedBytes -= measureRetainedBytes(key, dropped.Base)
	}))
	return l
}

func (l *retentionList) retainBase(key nameKey, base Base) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if retained, found := l.bases.Get(key); found {
		retained.readCount++
	} else {
		l.addBase(key, base)
	}
}

// replaceBase retains base for one releaseBase, whatever key had before.
func (l *retentionList) replaceBase(key nameKey, base Base) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.bases.Remove(key)
	l.addBase(key, base)
}

// addBase needs the mutex.
func (l *retentionList) addBase(key nameKey, base Base) {
	key.Path = strings.Clone(key.Path)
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
