// Package bufferpool reuses the byte buffers of responses. They were two thirds of
// an indexer's allocations, and its collections set the p99 of reads (journal/campaign-tuning.md).
package bufferpool

import (
	"context"
	"math/bits"
	"sync"
)

const minPooledBits, maxPooledBits = 11, 21

// pools[n] has buffers with a capacity of 1<<n.
var pools [maxPooledBits + 1]sync.Pool

func findPool(size int) (pool *sync.Pool, capacity int) {
	if bitCount := bits.Len(uint(size - 1)); bitCount >= minPooledBits && bitCount <= maxPooledBits {
		return &pools[bitCount], 1 << bitCount
	}
	return nil, size
}

// Acquire returns an empty buffer whose capacity is at least size, and less than twice that.
func Acquire(size int) []byte {
	pool, capacity := findPool(size)
	if pool != nil {
		if pooled, found := pool.Get().(*[]byte); found {
			return *pooled
		}
	}
	return make([]byte, 0, capacity)
}

// Release makes buffer available for reuse.
func Release(buffer []byte) {
	if pool, capacity := findPool(cap(buffer)); pool != nil && capacity == cap(buffer) {
		pool.Put(new(buffer[:0]))
	}
}

// Scope has buffers that are released together. It is for one goroutine. A nil Scope allocates them instead.
type Scope struct {
	buffers   [][]byte
	byteCount int
}

// Beyond maxScopeBytes a Scope allocates too, so that the collector can free what a long operation has discarded.
const maxScopeBytes = 1 << maxPooledBits

type scopeKey struct{}

// WithScope returns a context whose operations may return results that are valid only until scope.Release.
func WithScope(ctx context.Context, scope *Scope) context.Context {
	return context.WithValue(ctx, scopeKey{}, scope)
}

// GetScope returns the scope of ctx, or nil.
func GetScope(ctx context.Context) *Scope {
	scope, _ := ctx.Value(scopeKey{}).(*Scope)
	return scope
}

// Acquire returns an empty buffer whose capacity is at least size.
func (s *Scope) Acquire(size int) []byte {
	if s == nil || s.byteCount+size > maxScopeBytes {
		return make([]byte, 0, size)
	}
	s.buffers, s.byteCount = append(s.buffers, Acquire(size)), s.byteCount+size
	return s.buffers[len(s.buffers)-1]
}

// Release ends the use of all buffers that s has returned.
func (s *Scope) Release() {
	for _, buffer := range s.buffers {
		Release(buffer)
	}
	*s = Scope{}
}
