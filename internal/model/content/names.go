package content

import (
	"slices"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"
)

const namesPerBucket = 16

// nameTable is a set-associative cache: each bucket evicts its least recently used name. A client adds three names for
// each saved file while it holds its mutex, and one list for all names could not take 60,000 saves/s (journal/one-machine.md).
type nameTable []nameBucket

type nameBucket struct {
	mutex sync.Mutex
	// order has the most recently used entry first: its index in the low byte, and 8 bits of its key's hash in the high byte.
	order   [namesPerBucket]uint16
	entries []nameEntry
}

type nameEntry struct {
	key         nameKey
	description Description
}

func newNameTable(nameCount int) nameTable { return make(nameTable, 1+nameCount/namesPerBucket) }

// lockBucket hashes neither a random seed nor the scope, so that a simulation's evictions repeat.
func (t nameTable) lockBucket(key nameKey) (_ *nameBucket, tag uint16) {
	var digest xxhash.Digest
	digest.ResetWithSeed(xxhash.Sum64String(key.Writer) + key.Version + key.Sequence)
	_, _ = digest.WriteString(key.Path)
	hash := digest.Sum64()
	bucket := &t[hash%uint64(len(t))]
	bucket.mutex.Lock()
	return bucket, uint16(hash >> 56)
}

// useEntry moves order[rank] to the front with tag, and returns its entry.
func (b *nameBucket) useEntry(rank int, tag uint16) *nameEntry {
	index := b.order[rank] & 0xff
	copy(b.order[1:], b.order[:rank])
	b.order[0] = tag<<8 | index
	return &b.entries[index]
}

func (b *nameBucket) findRank(key nameKey, tag uint16) int {
	return slices.IndexFunc(b.order[:len(b.entries)], func(item uint16) bool { return item>>8 == tag && b.entries[item&0xff].key == key })
}

func (t nameTable) findDescription(key nameKey) (_ Description, found bool) {
	bucket, tag := t.lockBucket(key)
	defer bucket.mutex.Unlock()
	if rank := bucket.findRank(key, tag); rank >= 0 {
		return bucket.useEntry(rank, tag).description, true
	}
	return Description{}, false
}

func (t nameTable) setDescription(key nameKey, description Description) {
	key.Path = strings.Clone(key.Path)
	bucket, tag := t.lockBucket(key)
	defer bucket.mutex.Unlock()
	rank := bucket.findRank(key, tag)
	if rank < 0 {
		if count := len(bucket.entries); count < namesPerBucket {
			bucket.order[count], bucket.entries = uint16(count), append(bucket.entries, nameEntry{})
		}
		rank = len(bucket.entries) - 1
	}
	*bucket.useEntry(rank, tag) = nameEntry{key, description}
}
