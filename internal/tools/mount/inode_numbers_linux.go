package mount

import (
	"fmt"

	"github.com/cespare/xxhash/v2"
)

// inodeNumbers keeps a file's inode number when the kernel evicts its node. A lazy file's number is a hash, so that
// eviction frees its memory. Every other number starts as the ID of the first node, and is remembered.
type inodeNumbers struct {
	evicted map[childKey]evictedNode
	// claimedNumbers are the hashes that have passed to a local file, which may have another name by now.
	claimedNumbers map[uint64]bool
}

type childKey struct {
	parentNumber uint64
	name         string
}

// evictedNode has no backingInode if it is a directory.
type evictedNode struct{ number, backingInode uint64 }

// assignNumber needs added to be attached.
func (n *inodeNumbers) assignNumber(added *node) {
	key := childKey{added.parent.number, added.name}
	earlier, wasEvicted := n.evicted[key]
	delete(n.evicted, key)
	switch {
	case added.entry != nil:
		// The highest bit separates the hashes from the IDs.
		added.number = xxhash.Sum64(fmt.Append(nil, key, added.entry.Version)) | 1<<63
		for n.claimedNumbers[added.number] {
			added.number++
		}
	case wasEvicted && earlier.backingInode == added.backingInode:
		added.number = earlier.number
	default:
		added.number = added.id
	}
}

func (n *inodeNumbers) rememberNumber(evicted *node) {
	if evicted.parent != nil && evicted.entry == nil {
		n.evicted[childKey{evicted.parent.number, evicted.name}] = evictedNode{evicted.number, evicted.backingInode}
	}
}
