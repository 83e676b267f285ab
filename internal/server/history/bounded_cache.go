package history

import (
	"math"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// cacheEntryBytes is the memory of one entry of a boundedCache, without what its value refers to.
const cacheEntryBytes = 192

// boundedCache is an LRU cache with a limit in bytes, which its newest entry alone may exceed. It is safe for concurrent use.
type boundedCache[Key comparable, Value any] struct {
	maxBytes int
	// lifetime bounds how long what was derived from the blocks of an outvoted resolver remains in use.
	lifetime time.Duration

	mutex     sync.Mutex
	entries   *simplelru.LRU[Key, cacheEntry[Value]]
	byteCount int
}

type cacheEntry[Value any] struct {
	value     Value
	byteCount int
	expiry    time.Time
}

func newBoundedCache[Key comparable, Value any](maxBytes int, lifetime time.Duration) *boundedCache[Key, Value] {
	c := &boundedCache[Key, Value]{maxBytes: maxBytes, lifetime: lifetime}
	handleEviction := func(_ Key, evicted cacheEntry[Value]) { c.byteCount -= evicted.byteCount }
	c.entries, _ = simplelru.NewLRU(math.MaxInt, handleEviction) // fails only for a size below 1
	return c
}

func (c *boundedCache[Key, Value]) findValue(key Key) (value Value, _ bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if entry, found := c.entries.Get(key); found && time.Now().Before(entry.expiry) {
		return entry.value, true
	}
	return value, false
}

func (c *boundedCache[Key, Value]) addValue(key Key, value Value, byteCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	added := cacheEntry[Value]{value, cacheEntryBytes + byteCount, time.Now().Add(c.lifetime)}
	c.entries.Remove(key)
	c.entries.Add(key, added)
	for c.byteCount += added.byteCount; c.byteCount > c.maxBytes && c.entries.Len() > 1; {
		c.entries.RemoveOldest()
	}
}
