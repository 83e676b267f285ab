package contentcache

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
)

const (
	// DefaultCapacityBytes is the default bound on the cache's disk use.
	DefaultCapacityBytes = 1 << 30
	// MinCapacityBytes is the smallest bound.
	MinCapacityBytes = 1 << 20

	formatVersion = 1
	shardCount    = 16
	headerBytes   = 4096
	entryBytes    = 16
	bucketBytes   = 4 * entryBytes
	// tableFraction gives one entry to each KiB of capacity.
	tableFraction = 64
	// maxItemFraction keeps one item from evicting much of a ring.
	maxItemFraction = 4
)

// Key finds content by its name, and verifies it by its hash.
type Key struct{ nameHash, contentHash [sha256.Size]byte }

// NewKey returns the key of the content with the given name and SHA-256.
func NewKey(name []byte, contentHash [sha256.Size]byte) Key {
	return Key{sha256.Sum256(name), contentHash}
}

// Item is content and its key.
type Item struct {
	Key     Key
	Content []byte
}

// Cache is safe for concurrent use. The nil Cache holds nothing.
type Cache struct {
	shards                 [shardCount]shard
	bucketCount, ringBytes uint64
}

type shard struct {
	file      *os.File
	headMutex sync.Mutex
}

// Open opens or creates the cache in directory. Users of one directory should
// agree on capacityBytes: with another value, most existing items are misses.
func Open(directory string, capacityBytes uint64) (*Cache, error) {
	if capacityBytes < MinCapacityBytes {
		return nil, fmt.Errorf("cache capacity is %d bytes, the minimum is %d", capacityBytes, MinCapacityBytes)
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	shardBytes := capacityBytes / shardCount
	cache := &Cache{bucketCount: shardBytes / tableFraction / bucketBytes}
	cache.ringBytes = shardBytes - cache.getRingStart()
	for index := range cache.shards {
		file, err := os.OpenFile(filepath.Join(directory, fmt.Sprintf("content-v%d-%02d", formatVersion, index)), os.O_RDWR|os.O_CREATE, 0o600)
		if err == nil {
			cache.shards[index].file = file
			err = file.Truncate(int64(shardBytes)) // sparse
		}
		if err != nil {
			return nil, errors.Join(err, cache.Close())
		}
	}
	return cache, nil
}

// Close closes the shard files.
func (c *Cache) Close() (err error) {
	for index := 0; c != nil && index < shardCount && c.shards[index].file != nil; index++ {
		err = errors.Join(err, c.shards[index].file.Close())
	}
	return err
}

func (c *Cache) getRingStart() uint64 { return headerBytes + c.bucketCount*bucketBytes }

func (c *Cache) isCacheable(size uint64) bool {
	return c != nil && size > 0 && size <= c.ringBytes/maxItemFraction
}

// findEntry returns the file offset of the entry for hash: the one that holds it,
// with its logical ring offset, or else the oldest of its bucket.
func (c *Cache) findEntry(file *os.File, hash *[sha256.Size]byte) (entryOffset int64, logicalOffset uint64, isFound bool) {
	var bucket [bucketBytes]byte
	bucketOffset := int64(headerBytes + binary.BigEndian.Uint64(hash[16:])%c.bucketCount*bucketBytes)
	_, _ = file.ReadAt(bucket[:], bucketOffset) // an unreadable bucket is empty
	oldest := ^uint64(0)
	entryOffset = bucketOffset
	for start := int64(0); start < bucketBytes; start += entryBytes {
		stored := binary.BigEndian.Uint64(bucket[start+8:])
		if stored != 0 && [8]byte(bucket[start:]) == [8]byte(hash[8:]) {
			return bucketOffset + start, stored - 1, true
		}
		if stored < oldest {
			oldest, entryOffset = stored, bucketOffset+start
		}
	}
	return entryOffset, 0, false
}

// ReadContent returns the content with the given key and size, if the cache holds it intact.
func (c *Cache) ReadContent(key Key, size uint64) (content []byte, isFound bool) {
	if !c.isCacheable(size) {
		return nil, false
	}
	file := c.shards[key.nameHash[0]%shardCount].file
	_, logicalOffset, isFound := c.findEntry(file, &key.nameHash)
	if !isFound {
		return nil, false
	}
	content = make([]byte, size)
	_, err := file.ReadAt(content, int64(c.getRingStart()+logicalOffset%c.ringBytes))
	if err != nil || sha256.Sum256(content) != key.contentHash {
		return nil, false
	}
	return content, true
}

// AddItems inserts items, with one reservation for each shard.
func (c *Cache) AddItems(items []Item) {
	var itemsByShard [shardCount][]Item
	for _, item := range items {
		if c.isCacheable(uint64(len(item.Content))) {
			itemsByShard[item.Key.nameHash[0]%shardCount] = append(itemsByShard[item.Key.nameHash[0]%shardCount], item)
		}
	}
	var buffer []byte
	for index, pending := range itemsByShard {
		for len(pending) > 0 {
			count := 0
			for buffer = buffer[:0]; count < len(pending) && c.isCacheable(uint64(len(buffer)+len(pending[count].Content))); count++ {
				buffer = append(buffer, pending[count].Content...)
			}
			c.appendToRing(&c.shards[index], pending[:count], buffer)
			pending = pending[count:]
		}
	}
}

// appendToRing writes contents, the concatenated content of items, and then their entries.
func (c *Cache) appendToRing(target *shard, items []Item, contents []byte) {
	logicalOffset := c.reserveRange(target, uint64(len(contents)))
	if _, err := target.file.WriteAt(contents, int64(c.getRingStart()+logicalOffset%c.ringBytes)); err != nil {
		return
	}
	for _, item := range items {
		var entry [entryBytes]byte
		copy(entry[:8], item.Key.nameHash[8:])
		binary.BigEndian.PutUint64(entry[8:], logicalOffset+1)
		entryOffset, _, _ := c.findEntry(target.file, &item.Key.nameHash)
		_, _ = target.file.WriteAt(entry[:], entryOffset) // a lost entry is a miss
		logicalOffset += uint64(len(item.Content))
	}
}

// reserveRange advances the head over length bytes that do not wrap around the ring.
func (c *Cache) reserveRange(target *shard, length uint64) (logicalOffset uint64) {
	target.headMutex.Lock()
	defer target.headMutex.Unlock()
	var head [8]byte
	_, _ = target.file.ReadAt(head[:], 0)                        // any head is valid
	logicalOffset = binary.BigEndian.Uint64(head[:]) % (1 << 62) // a damaged head must not overflow
	if remaining := c.ringBytes - logicalOffset%c.ringBytes; remaining < length {
		logicalOffset += remaining
	}
	binary.BigEndian.PutUint64(head[:], logicalOffset+length)
	_, _ = target.file.WriteAt(head[:], 0)
	return logicalOffset
}
