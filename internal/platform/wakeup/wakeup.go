// Package wakeup wakes a goroutine that waits on a channel with capacity 1.
package wakeup

// Notify never blocks. Calls that the receiver has not yet seen merge into one.
func Notify(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
