package content

import (
	"bytes"
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/civet-labs/cutlog/internal/model/change"
)

const (
	processCacheBytes = 256 << 20
	// Shards spread lock contention. Each holds two of the largest files, unless the whole cache is smaller.
	minShardBytes = 2 * MaxDeltaFileBytes
	// itemOverheadBytes estimates the map entry and list element of an item.
	itemOverheadBytes = 200
	// bytesPerName keeps the table of names at about a tenth of the cache.
	bytesPerName = 2 << 10
)

// Name identifies content as an operation's base does: by Path and Version, or by Path,
// Agent and Sequence. Path alone names the content that was last read or saved there.
type Name struct {
	Path     string
	Version  uint64
	Agent    string
	Sequence uint64
}

// NameBase returns the name of the base of an operation of agent. It has no Path if there is no base.
func NameBase(agent, path string, baseVersion, baseSequence uint64) Name {
	switch {
	case baseSequence != 0:
		return Name{Path: path, Agent: agent, Sequence: baseSequence}
	case baseVersion != 0:
		return Name{Path: path, Version: baseVersion}
	}
	return Name{}
}

// nameKey includes the history, outside of which a name means nothing.
type nameKey struct {
	historyID string
	Name
}

type fileList struct {
	*simplelru.LRU[change.Hash, []byte]
	usedBytes int
}

func (l *fileList) initialize() {
	l.LRU = mustConstruct(simplelru.NewLRU(math.MaxInt, func(_ change.Hash, data []byte) { l.usedBytes -= cap(data) + itemOverheadBytes }))
}

func (l *fileList) addFile(hash change.Hash, data []byte) {
	l.Add(hash, data)
	l.usedBytes += cap(data) + itemOverheadBytes
}

// fileState selects a list of a cacheShard.
type fileState uint8

const (
	// An unsavedFile was read, and has not been a base since. If it is evicted, the save that follows stores a whole file.
	unsavedFile fileState = iota
	// A savedFile is the base or the result of a save.
	savedFile
	// Saved files are evicted first, while they have more than half of a shard, or 1/savedShareDivisor of a small cache.
	savedShareDivisor = 8
)

type cacheShard struct {
	mutex sync.Mutex
	lists [2]fileList
}

type cacheStorage struct {
	shards         []cacheShard
	shardByteLimit int
	names          nameTable
}

// Cache holds verified content by hash, and evicts the least recently used: a file that was just read
// must stay until its save. It is safe for concurrent use. The zero value holds nothing.
type Cache struct {
	historyID string
	storage   *cacheStorage
}

func newCacheStorage(byteLimit int) *cacheStorage {
	shardCount := max(min(byteLimit, processCacheBytes)/minShardBytes, 1)
	storage := &cacheStorage{
		shards:         make([]cacheShard, shardCount),
		shardByteLimit: byteLimit / shardCount,
		names:          newNameTable(byteLimit / bytesPerName),
	}
	for index := range storage.shards {
		storage.shards[index].lists[unsavedFile].initialize()
		storage.shards[index].lists[savedFile].initialize()
	}
	return storage
}

func (s *cacheStorage) findShard(hash change.Hash) *cacheShard {
	return &s.shards[int(hash[0])%len(s.shards)]
}

var getProcessStorage = sync.OnceValue(func() *cacheStorage { return newCacheStorage(processCacheBytes) })

// GetProcessCache returns a history's part of the one cache that every client in
// this process shares, so that memory does not grow with the number of clients.
func GetProcessCache(historyID string) Cache { return Cache{historyID, getProcessStorage()} }

// NewCache returns a cache of its own, for the content of one history.
func NewCache(byteLimit int) Cache { return Cache{storage: newCacheStorage(byteLimit)} }

// IsEnabled reports whether c can hold anything.
func (c Cache) IsEnabled() bool { return c.storage != nil }

// FindByHash returns nil on a miss. The caller must not modify the result: a
// modified base would produce deltas that nobody can decode.
func (c Cache) FindByHash(hash change.Hash) []byte {
	if !c.IsEnabled() {
		return nil
	}
	shard := c.storage.findShard(hash)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	data, found := shard.lists[unsavedFile].Get(hash)
	if !found {
		data, _ = shard.lists[savedFile].Get(hash)
	}
	return data
}

// FindByName is FindByHash for content of a delta size. Both results are zero on a miss.
func (c Cache) FindByName(name Name) (change.Hash, []byte) {
	if c.IsEnabled() {
		if hash, found := c.storage.names.findHash(nameKey{c.historyID, name}); found {
			if data := c.FindByHash(hash); data != nil {
				return hash, data
			}
		}
	}
	return change.Hash{}, nil
}

// addContent stores a copy of data, or moves the copy that it has.
func (c Cache) addContent(hash change.Hash, data []byte, state fileState) {
	if !c.IsEnabled() || len(data) > min(MaxDeltaFileBytes, c.storage.shardByteLimit) {
		return
	}
	stored, shard := c.FindByHash(hash), c.storage.findShard(hash)
	if stored == nil {
		stored = bytes.Clone(data)
	}
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	unsaved, saved := &shard.lists[unsavedFile], &shard.lists[savedFile]
	unsaved.Remove(hash)
	saved.Remove(hash)
	shard.lists[state].addFile(hash, stored)
	for limit := c.storage.shardByteLimit; unsaved.usedBytes+saved.usedBytes > limit; {
		if saved.usedBytes > max(limit/savedShareDivisor, limit-minShardBytes/2) {
			saved.RemoveOldest()
		} else {
			unsaved.RemoveOldest()
		}
	}
}

func (c Cache) addName(name Name, hash change.Hash) {
	if c.IsEnabled() {
		c.storage.names.setHash(nameKey{c.historyID, name}, hash)
	}
}

// AddFile stores a copy of data, the verified content of an entry that an indexer returned.
// An entry from any other source could attach the wrong content to a version.
func (c Cache) AddFile(entry *change.Entry, data []byte) {
	c.addContent(entry.SHA256, data, unsavedFile)
	if IsDeltaSize(len(data)) {
		c.addVersion(entry.Path, entry.Version, entry.SHA256)
	}
}

func (c Cache) addVersion(path string, version uint64, hash change.Hash) {
	c.addName(Name{Path: path, Version: version}, hash)
	c.addName(Name{Path: path}, hash)
}

// SavedFile is a put whose content AppendEncoded has cached.
type SavedFile struct {
	Path   string
	SHA256 change.Hash
}

// NameSavedFiles makes the puts of a change usable as bases. receipt is that change's durable receipt or its outcome:
// before it is durable, another change may still take its sequence.
func (c Cache) NameSavedFiles(receipt change.Receipt, files []SavedFile) {
	for _, file := range files {
		switch receipt.Status {
		case change.StatusDurable:
			c.addName(Name{Path: file.Path, Agent: receipt.Agent, Sequence: receipt.Sequence}, file.SHA256)
		case change.StatusApplied:
			c.addVersion(file.Path, receipt.Position, file.SHA256)
		}
	}
}
