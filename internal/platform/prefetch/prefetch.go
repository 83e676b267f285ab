// Package prefetch asks the processor to load memory that is about to be used.
//
// A batch names hundreds of segments whose state another core wrote last. Handled one after the
// other, each costs several cache misses in series. A short first pass over the batch makes
// them overlap (journal/save-path.md). A prefetch changes no result.
package prefetch

import "unsafe"

// Object prefetches *pointer. pointer may be nil.
func Object[T any](pointer *T) {
	if pointer != nil {
		prefetchBytes(unsafe.Pointer(pointer), unsafe.Sizeof(*pointer))
	}
}

// maxSliceBytes suffices, because the processor itself detects a longer sequential access.
const maxSliceBytes = 2 << 10

// Slice prefetches the first elements of slice.
func Slice[T any](slice []T) {
	if len(slice) > 0 {
		prefetchBytes(unsafe.Pointer(&slice[0]), min(uintptr(len(slice))*unsafe.Sizeof(slice[0]), maxSliceBytes))
	}
}

// Element prefetches slice[index], if that is within the capacity. An index of len(slice) precedes an append.
func Element[T any](slice []T, index int) {
	if uint(index) < uint(cap(slice)) {
		Object(&slice[:index+1][index])
	}
}
