package resolver

import (
	"hash/maphash"
	"iter"
	"strings"
)

// pathKey stands for a path in memory. It is a 128-bit hash under seeds that
// never leave the process, so the live state holds no pointers and no path
// bytes. With 20 million files, the chance of any collision is below 2^-79.
type pathKey [2]uint64

// A path is hashed in chained chunks, so that the keys of all its ancestors cost
// time linear in its length, even with 2,048 components.
const keyChunkBytes = 256

var keySeeds = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

// keyHasher computes the keys of ever longer prefixes of one path.
type keyHasher struct {
	chunkedBytes int
	chain        pathKey
}

func (h *keyHasher) hashChunk(chunk string) (key pathKey) {
	for index, seed := range keySeeds {
		key[index] = maphash.String(seed, chunk)
		if h.chunkedBytes > 0 {
			key[index] = maphash.Comparable(seed, [2]uint64{h.chain[index], key[index]})
		}
	}
	return key
}

func (h *keyHasher) hashPrefix(prefix string) pathKey {
	for len(prefix)-h.chunkedBytes > keyChunkBytes {
		h.chain = h.hashChunk(prefix[h.chunkedBytes : h.chunkedBytes+keyChunkBytes])
		h.chunkedBytes += keyChunkBytes
	}
	return h.hashChunk(prefix[h.chunkedBytes:])
}

func computeKey(path string) pathKey {
	var hasher keyHasher
	return hasher.hashPrefix(path)
}

// getParentPath returns the directory of path with its trailing slash, or "" at the root.
func getParentPath(path string) string { return path[:strings.LastIndexByte(path, '/')+1] }

// listAncestors yields the keys of the directories above path, outermost first.
func listAncestors(path string) iter.Seq[pathKey] {
	return func(yield func(pathKey) bool) {
		var hasher keyHasher
		for index := range len(path) {
			if path[index] == '/' && !yield(hasher.hashPrefix(path[:index])) {
				return
			}
		}
	}
}
