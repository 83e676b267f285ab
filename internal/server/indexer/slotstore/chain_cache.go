package slotstore

import (
	"iter"
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/content"
)

const (
	// Estimates of the memory around a cachedChain and one of its parts.
	chainOverheadBytes, partOverheadBytes = 256, 64
	// A shorter chain is cheap to read, and its file is rarely read again.
	minCachedPartCount = 3
	// A chain may take 1/maxChainShareDivisor of the cache.
	maxChainShareDivisor = 64
)

// chainLink is a link that stays valid for its query.
type chainLink struct {
	contentValue
	version uint64
}

// cachedChain is an immutable copy of a whole file and the deltas that follow it.
type cachedChain struct {
	// Only the table sets of partition with purgedGeneration may use the chain. Another partition may have another
	// history, and a purge removes content.
	partition        *partition
	purgedGeneration uint64
	// versions ascend, and has the version of each of parts.
	versions  []uint64
	parts     []content.Part
	byteCount int
}

// countThrough returns the number of parts through version, or 0 if c is nil or lacks version.
func (c *cachedChain) countThrough(version uint64) int {
	if c != nil {
		if index, isFound := slices.BinarySearch(c.versions, version); isFound {
			return index + 1
		}
	}
	return 0
}

// chainCache holds the newest chain of the edited files that were read last. On disk, such a chain is
// spread over the layers, and each costs an iterator and a block read (journal/indexer-cpu.md).
type chainCache struct {
	mutex               sync.Mutex
	chains              *simplelru.LRU[string, *cachedChain]
	byteCount, capacity int
}

func newChainCache(capacity int) *chainCache {
	c := &chainCache{capacity: capacity}
	// It fails only for a size below 1.
	c.chains, _ = simplelru.NewLRU(math.MaxInt, func(_ string, chain *cachedChain) { c.byteCount -= chain.byteCount })
	return c
}

// findChain returns nil unless the cache has a chain of path that set may use.
func (c *chainCache) findChain(set *tableSet, path string) *cachedChain {
	c.mutex.Lock()
	chain, isFound := c.chains.Get(path)
	c.mutex.Unlock()
	if isFound && chain.partition == set.partition && chain.purgedGeneration == set.purgedGeneration {
		return chain
	}
	return nil
}

// extendChain returns the chain of added, which is newest first, and of its bases in c, which may be nil. It copies the data of added.
// It returns nil for a chain that is incomplete, or too long: that one would hide the whole copy that replaces it.
func (c *cachedChain) extendChain(added []chainLink, maxBytes int) *cachedChain {
	oldest := &added[len(added)-1]
	sharedCount := c.countThrough(oldest.baseVersion)
	partCount := sharedCount + len(added)
	if partCount < minCachedPartCount || oldest.IsDelta() != (sharedCount > 0) {
		return nil
	}
	chain := &cachedChain{versions: make([]uint64, sharedCount, partCount), parts: make([]content.Part, sharedCount, partCount)}
	if sharedCount > 0 {
		copy(chain.versions, c.versions)
		copy(chain.parts, c.parts)
	}
	for _, link := range slices.Backward(added) {
		if link.IsTombstone() || link.Encoding == change.EncodingDelta {
			return nil // a repair may replace it
		}
		chain.versions, chain.parts = append(chain.versions, link.version), append(chain.parts, link.Part)
	}
	for _, part := range chain.parts {
		chain.byteCount += partOverheadBytes + len(part.Data)
	}
	if chain.byteCount > maxBytes || content.IsChainTooLong(chain.parts) {
		return nil
	}
	for index := sharedCount; index < partCount; index++ {
		chain.parts[index].Data = slices.Clip(slices.Clone(chain.parts[index].Data))
	}
	return chain
}

// addLinks replaces previous, the result of findChain, if added leads to a newer version. added is as in extendChain.
func (c *chainCache) addLinks(set *tableSet, path string, previous *cachedChain, added []chainLink) {
	if len(added) == 0 || previous != nil && added[0].version <= previous.versions[len(previous.versions)-1] {
		return
	}
	chain := previous.extendChain(added, c.capacity/maxChainShareDivisor)
	if chain == nil {
		return
	}
	chain.partition, chain.purgedGeneration = set.partition, set.purgedGeneration
	chain.byteCount += chainOverheadBytes + len(path)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if replaced, isFound := c.chains.Peek(path); isFound {
		c.byteCount -= replaced.byteCount
	} else {
		path = strings.Clone(path) // it may point into a request's buffer
	}
	c.chains.Add(path, chain)
	for c.byteCount += chain.byteCount; c.byteCount > c.capacity; {
		c.chains.RemoveOldest()
	}
}

func (c *chainCache) clear() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.chains.Purge()
}

// listCachedChain is listChain, but ends with the links of cached, which may be nil, once it reaches one of its versions.
func (q *query) listCachedChain(set *tableSet, path string, version uint64, cached *cachedChain) iter.Seq[*link] {
	return func(yield func(*link) bool) {
		count := cached.countThrough(version)
		if count == 0 {
			for link := range q.listChain(set, path, version) {
				if !yield(link) {
					return
				}
				if count = cached.countThrough(link.baseVersion); count > 0 {
					break
				}
			}
		}
		q.link = link{isCached: true}
		for index := count - 1; index >= 0; index-- {
			if q.link.version, q.link.Part, q.link.baseVersion = cached.versions[index], cached.parts[index], 0; index > 0 {
				q.link.baseVersion = cached.versions[index-1]
			}
			if !yield(&q.link) {
				return
			}
		}
	}
}
