package resolver

import (
	"math/bits"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/prefetch"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// With 512 shards, one growth step at 20 million files moves 40,000 slots.
const shardCount = 512

// slot is one live file in exactly one cache line. The zero value is an absent file.
type slot struct {
	key pathKey
	// term is the file's term of the tree digest.
	term change.Hash
	// Each word holds 48 bits of a number, and 16 of the 32 bits of the writer's log and the mode.
	versionWord, sequenceWord uint64
}

func makeSlot(key pathKey, term change.Hash, version, sequence uint64, log protocol.LogID, mode change.Mode) slot {
	tag := uint64(log)<<3 | uint64(mode)
	return slot{key, term, version<<16 | tag>>16, sequence<<16 | tag&0xffff}
}

func (s *slot) exists() bool { return s.versionWord != 0 }

func (s *slot) getVersion() uint64 { return s.versionWord >> 16 }

func (s *slot) getSequence() uint64 { return s.sequenceWord >> 16 }

func (s *slot) getLog() protocol.LogID {
	return protocol.LogID((s.versionWord&0xffff)<<13 | (s.sequenceWord&0xffff)>>3)
}

func (s *slot) getMode() change.Mode { return change.Mode(s.sequenceWord & 7) }

// fileTable is a hash table with linear probing. A lookup usually costs one cache
// miss, at an address that is known in advance, where a Go map takes three
// dependent ones (journal/resolver-state.md). It holds no pointers for the
// garbage collector to scan, and grows one shard at a time, without a long pause.
type fileTable struct {
	shards [shardCount]tableShard
}

type tableShard struct {
	slots []slot
	count int
}

// absentFile is what find returns for a path that has no file. It is never written, and unlike a free slot it stays in the cache.
var absentFile slot

func getShardIndex(key pathKey) int { return int(key[0] % shardCount) }

func (t *fileTable) getShard(key pathKey) *tableShard { return &t.shards[getShardIndex(key)] }

func (s *tableShard) getHome(key pathKey) int {
	home, _ := bits.Mul64(key[1], uint64(len(s.slots)))
	return int(home)
}

func (s *tableShard) getNext(index int) int {
	if index+1 == len(s.slots) {
		return 0
	}
	return index + 1
}

// probe returns the index of key's slot, or of the free slot where it belongs.
func (s *tableShard) probe(key pathKey) int {
	index := s.getHome(key)
	for s.slots[index].exists() && s.slots[index].key != key {
		index = s.getNext(index)
	}
	return index
}

// find returns a path's file, which is valid until the next put or remove.
func (t *fileTable) find(key pathKey) *slot {
	if shard := t.getShard(key); shard.count > 0 {
		if file := &shard.slots[shard.probe(key)]; file.exists() {
			return file
		}
	}
	return &absentFile
}

// prefetch loads key's home slot, so that the cache misses of successive calls overlap.
func (t *fileTable) prefetch(key pathKey) {
	shard := t.getShard(key)
	prefetch.Element(shard.slots, shard.getHome(key))
}

func (t *fileTable) put(file slot) {
	shard := t.getShard(file.key)
	if (shard.count+1)*4 > len(shard.slots)*3 {
		// The shards start at different sizes, so that they do not all grow at once.
		shard.resize(max(2*len(shard.slots), 8+int(file.key[0]%8)))
	}
	target := &shard.slots[shard.probe(file.key)]
	if !target.exists() {
		shard.count++
	}
	*target = file
}

// reserve sizes an empty table for fileCount files.
func (t *fileTable) reserve(fileCount int) {
	for index := 0; index < shardCount && fileCount > shardCount; index++ {
		t.shards[index].resize(fileCount / shardCount * (12 + index%8) / 8)
	}
}

func (s *tableShard) resize(slotCount int) {
	previous := s.slots
	s.slots = make([]slot, slotCount)
	clear(s.slots) // writing first takes one page fault for each page, and reading first takes two
	for index := range previous {
		if file := &previous[index]; file.exists() {
			s.slots[s.probe(file.key)] = *file
		}
	}
}

// remove deletes an existing file, and moves back the files that had probed past it.
func (t *fileTable) remove(key pathKey) {
	shard := t.getShard(key)
	hole, size := shard.probe(key), len(shard.slots)
	for index := shard.getNext(hole); shard.slots[index].exists(); index = shard.getNext(index) {
		if home := shard.getHome(shard.slots[index].key); (index-home+size)%size >= (index-hole+size)%size {
			shard.slots[hole], hole = shard.slots[index], index
		}
	}
	shard.slots[hole] = slot{}
	shard.count--
}
