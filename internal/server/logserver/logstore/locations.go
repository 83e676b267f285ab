package logstore

import (
	"hash/maphash"
	"sync"

	"github.com/civet-labs/cutlog/internal/protocol"
)

// The cache has 2^19 entries of 32 bytes. Each shard is allocated at its first use.
const (
	locationShardCount = 128
	locationsPerShard  = 4096
)

var locationSeed = maphash.MakeSeed()

type recordID struct {
	segment  protocol.SegmentID
	sequence uint64
}

// cachedLocation is empty if fileNumber is 0.
type cachedLocation struct {
	id         recordID
	fileNumber uint32
	extent
}

// locationCache is a direct-mapped cache of lookups in the index. Builds read the same files again and
// again, and a lookup costs more than the read (journal/long-history.md). An entry may name a
// copy that has since been repaired, so a failed read of it proves no damage.
type locationCache struct {
	shards [locationShardCount]struct {
		mutex   sync.Mutex
		entries *[locationsPerShard]cachedLocation
	}
}

// lockEntry returns the entry in which id belongs, and the mutex that the caller must unlock.
func (c *locationCache) lockEntry(id recordID) (*cachedLocation, *sync.Mutex) {
	hash := maphash.Comparable(locationSeed, id)
	shard := &c.shards[hash%locationShardCount]
	shard.mutex.Lock()
	if shard.entries == nil {
		shard.entries = new([locationsPerShard]cachedLocation)
	}
	return &shard.entries[hash/locationShardCount%locationsPerShard], &shard.mutex
}

func (c *locationCache) findLocation(id recordID) (found cachedLocation, isCached bool) {
	entry, mutex := c.lockEntry(id)
	defer mutex.Unlock()
	return *entry, entry.id == id && entry.fileNumber != 0
}

func (c *locationCache) setLocation(location cachedLocation) {
	entry, mutex := c.lockEntry(location.id)
	defer mutex.Unlock()
	*entry = location
}
