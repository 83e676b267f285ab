// Package stack sizes the stack of a goroutine.
package stack

// frameBytes makes the runtime allocate 16 KiB.
const frameBytes = 12 << 10

// Grow enlarges the stack of a new goroutine while that is cheap. Each later doubling would adjust every frame of a deep stack.
func Grow() { useFrame(false) }

//go:noinline
func useFrame(isWritten bool) {
	if isWritten { // clearing the frame would cost as much as the doublings
		var frame [frameBytes]byte
		keepFrame(&frame)
	}
}

//go:noinline
func keepFrame(*[frameBytes]byte) {}
