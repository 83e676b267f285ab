//go:build !amd64

package prefetch

import (
	"runtime"
	"unsafe"
)

// prefetchBytes loads the first byte. No branch depends on it, so successive loads overlap.
func prefetchBytes(start unsafe.Pointer, _ uintptr) { runtime.KeepAlive(*(*byte)(start)) }
