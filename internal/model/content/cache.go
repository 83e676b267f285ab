package content

import (
	"bytes"
	"math"
	"strings"
	"sync"
	"unsafe"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/civet-labs/cutlog/internal/model/change"
)

const (
	processCacheBytes = 256 << 20
	// Shards spread lock contention. Each holds two of the largest files, unless the whole cache is smaller.
	minShardBytes = 2 * MaxDeltaFileBytes
	// itemOverheadBytes estimates the map entry, list element and struct of an item.
	itemOverheadBytes = 320
)

// cachedFile is immutable, and no caller ever holds data: a modified base would
// produce deltas that nobody can decode.
type cachedFile struct {
	data []byte
	// chain locates data in durable records; its last locator is the file's own.
	chain []change.Locator
}

func (f *cachedFile) computeCost() int {
	return cap(f.data) + cap(f.chain)*int(unsafe.Sizeof(change.Locator{})) + itemOverheadBytes
}

// Locators are valid in one cluster only, so keys include its ID.
type (
	fileKey struct {
		historyID string
		hash      change.Hash
	}
	pathKey struct{ historyID, path string }
)

type cacheShard struct {
	mutex     sync.Mutex
	files     *simplelru.LRU[fileKey, *cachedFile]
	usedBytes int
}

type cacheStorage struct {
	shards         []cacheShard
	shardByteLimit int
	// baseHashes holds the content that was last read or saved at each path.
	baseHashes *lru.Cache[pathKey, change.Hash]
}

// Cache holds verified content by hash, evicting the least recently used. It is
// safe for concurrent use.
type Cache struct {
	historyID string
	storage   *cacheStorage
}

func newCacheStorage(byteLimit int) *cacheStorage {
	shardCount := max(min(byteLimit, processCacheBytes)/minShardBytes, 1)
	storage := &cacheStorage{
		shards:         make([]cacheShard, shardCount),
		shardByteLimit: byteLimit / shardCount,
		baseHashes:     mustConstruct(lru.New[pathKey, change.Hash](1 + byteLimit/minDeltaFileBytes)),
	}
	for index := range storage.shards {
		storage.shards[index].files = mustConstruct(simplelru.NewLRU[fileKey, *cachedFile](math.MaxInt, nil))
	}
	return storage
}

func (s *cacheStorage) findShard(hash change.Hash) *cacheShard {
	return &s.shards[int(hash[0])%len(s.shards)]
}

var getProcessStorage = sync.OnceValue(func() *cacheStorage { return newCacheStorage(processCacheBytes) })

// GetProcessCache returns a cluster's part of the one cache that every client in
// this process shares, so that memory does not grow with the number of clients.
func GetProcessCache(historyID string) Cache { return Cache{historyID, getProcessStorage()} }

// NewCache returns a cache of its own, for the content of one cluster.
func NewCache(byteLimit int) Cache { return Cache{storage: newCacheStorage(byteLimit)} }

func (c Cache) findFile(hash change.Hash) *cachedFile {
	shard := c.storage.findShard(hash)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	file, _ := shard.files.Get(fileKey{c.historyID, hash})
	return file
}

func (c Cache) insertFile(path string, hash change.Hash, file *cachedFile) {
	c.setBase(path, hash, file)
	key, shard := fileKey{c.historyID, hash}, c.storage.findShard(hash)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if replaced, found := shard.files.Peek(key); found {
		shard.usedBytes -= replaced.computeCost()
	}
	shard.files.Add(key, file)
	shard.usedBytes += file.computeCost()
	for shard.usedBytes > c.storage.shardByteLimit {
		_, evicted, _ := shard.files.RemoveOldest()
		shard.usedBytes -= evicted.computeCost()
	}
}

func (c Cache) setBase(path string, hash change.Hash, file *cachedFile) {
	if IsDeltaSize(len(file.data)) {
		c.storage.baseHashes.Add(pathKey{c.historyID, strings.Clone(path)}, hash)
	}
}

func (c Cache) findBase(path string) *cachedFile {
	hash, found := c.storage.baseHashes.Get(pathKey{c.historyID, path})
	if !found {
		return nil
	}
	return c.findFile(hash)
}

// HasBase reports whether an Encoder would find a base for a put of path.
func (c Cache) HasBase(path string) bool { return c.findBase(path) != nil }

// Get returns a copy of the content of entry, and makes it the base for its path.
func (c Cache) Get(entry *change.Entry) ([]byte, bool) {
	file := c.findFile(entry.SHA256)
	if file == nil || uint64(len(file.data)) != entry.Size {
		return nil, false
	}
	c.setBase(entry.Path, entry.SHA256, file)
	return bytes.Clone(file.data), true
}

// Add stores a copy of data, which Decode returned for the published entry and
// chain, and makes it the base for its path. It keeps chain.
func (c Cache) Add(entry *change.Entry, chain []change.Locator, data []byte) {
	if len(data) <= MaxDeltaFileBytes {
		c.insertFile(entry.Path, entry.SHA256, &cachedFile{bytes.Clone(data), chain})
	}
}
