package transport

import (
	"math/bits"
	"sync"
)

// Responses were a third of an indexer's allocations, and its collections set the p99 of reads (journal/campaign-tuning.md).
const minPooledBits, maxPooledBits = 11, 21

// responsePools[n] has buffers with a capacity of 1<<n.
var responsePools [maxPooledBits + 1]sync.Pool

func findResponsePool(size int) (pool *sync.Pool, capacity int) {
	if bitCount := bits.Len(uint(size - 1)); bitCount >= minPooledBits && bitCount <= maxPooledBits {
		return &responsePools[bitCount], 1 << bitCount
	}
	return nil, size
}

// acquireResponseBuffer returns an empty buffer whose capacity is at least size, and less than twice that.
func acquireResponseBuffer(size int) []byte {
	pool, capacity := findResponsePool(size)
	if pool != nil {
		if pooled, found := pool.Get().(*[]byte); found {
			return *pooled
		}
	}
	return make([]byte, 0, capacity)
}

func releaseResponseBuffer(buffer []byte) {
	if pool, capacity := findResponsePool(cap(buffer)); pool != nil && capacity == cap(buffer) {
		pool.Put(new(buffer[:0]))
	}
}
