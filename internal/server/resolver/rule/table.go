package rule

import (
	"math/bits"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/prefetch"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// With 512 shards, one growth step at 20 million files moves 40,000 buckets.
const shardCount = 512

// liveFile is one live file in exactly one cache line. The zero value is an absent file.
type liveFile struct {
	key pathKey
	// term is the file's term of the tree digest.
	term change.Hash
	// Each word holds 48 bits of a number, and 16 of the 32 bits of the writer's log and the mode.
	versionWord, sequenceWord uint64
}

func makeLiveFile(key pathKey, term change.Hash, version, sequence uint64, log protocol.LogID, mode change.Mode) liveFile {
	tag := uint64(log)<<3 | uint64(mode)
	return liveFile{key, term, version<<16 | tag>>16, sequence<<16 | tag&0xffff}
}

func (s *liveFile) exists() bool { return s.versionWord != 0 }

func (s *liveFile) getVersion() uint64 { return s.versionWord >> 16 }

func (s *liveFile) getSequence() uint64 { return s.sequenceWord >> 16 }

func (s *liveFile) getLog() protocol.LogID {
	return protocol.LogID((s.versionWord&0xffff)<<13 | (s.sequenceWord&0xffff)>>3)
}

func (s *liveFile) getMode() change.Mode { return change.Mode(s.sequenceWord & 7) }

// fileTable is a hash table with linear probing. A lookup usually costs one cache
// miss, at an address that is known in advance, where a Go map takes three
// dependent ones (journal/resolver-state.md). It holds no pointers for the
// garbage collector to scan, and grows one shard at a time, without a long pause.
type fileTable struct {
	shards [shardCount]tableShard
}

type tableShard struct {
	buckets []liveFile
	count   int
	// updates is not nil once a snapshot in progress has copied the shard. A removal is an absent file with its key.
	updates *[]liveFile
}

// absentFile is what find returns for a path that has no file. It is never written, and unlike a free bucket it stays in the cache.
var absentFile liveFile

func getShardIndex(key pathKey) int { return int(key[0] % shardCount) }

func (t *fileTable) getShard(key pathKey) *tableShard { return &t.shards[getShardIndex(key)] }

func (s *tableShard) getHome(key pathKey) int {
	home, _ := bits.Mul64(key[1], uint64(len(s.buckets)))
	return int(home)
}

func (s *tableShard) getNext(index int) int {
	if index+1 == len(s.buckets) {
		return 0
	}
	return index + 1
}

// probe returns the index of key's bucket, or of the free bucket where it belongs.
func (s *tableShard) probe(key pathKey) int {
	index := s.getHome(key)
	for s.buckets[index].exists() && s.buckets[index].key != key {
		index = s.getNext(index)
	}
	return index
}

// find returns a path's file, which is valid until the next put or remove.
func (t *fileTable) find(key pathKey) *liveFile {
	if shard := t.getShard(key); shard.count > 0 {
		if file := &shard.buckets[shard.probe(key)]; file.exists() {
			return file
		}
	}
	return &absentFile
}

// prefetch loads key's home bucket, so that the cache misses of successive calls overlap.
func (t *fileTable) prefetch(key pathKey) {
	shard := t.getShard(key)
	prefetch.Element(shard.buckets, shard.getHome(key))
}

func (t *fileTable) put(file liveFile) {
	shard := t.getShard(file.key)
	if (shard.count+1)*4 > len(shard.buckets)*3 {
		// The shards start at different sizes, so that they do not all grow at once.
		shard.resize(max(2*len(shard.buckets), 8+int(file.key[0]%8)))
	}
	target := &shard.buckets[shard.probe(file.key)]
	if !target.exists() {
		shard.count++
	}
	*target = file
	shard.recordUpdate(file)
}

func (s *tableShard) recordUpdate(file liveFile) {
	if s.updates != nil {
		*s.updates = append(*s.updates, file)
	}
}

// reserveShard sizes an empty shard for fileCount files. The loads differ, so that the shards do not all grow at once.
func (t *fileTable) reserveShard(index, fileCount int) {
	t.shards[index].resize(fileCount * (12 + index%8) / 8)
}

func (s *tableShard) resize(bucketCount int) {
	previous := s.buckets
	s.buckets = make([]liveFile, bucketCount)
	clear(s.buckets) // writing first takes one page fault for each page, and reading first takes two
	for index := range previous {
		if file := &previous[index]; file.exists() {
			s.buckets[s.probe(file.key)] = *file
		}
	}
}

// remove deletes an existing file, and moves back the files that had probed past it.
func (t *fileTable) remove(key pathKey) {
	shard := t.getShard(key)
	hole, size := shard.probe(key), len(shard.buckets)
	for index := shard.getNext(hole); shard.buckets[index].exists(); index = shard.getNext(index) {
		if home := shard.getHome(shard.buckets[index].key); (index-home+size)%size >= (index-hole+size)%size {
			shard.buckets[hole], hole = shard.buckets[index], index
		}
	}
	shard.buckets[hole] = liveFile{}
	shard.count--
	shard.recordUpdate(liveFile{key: key})
}
