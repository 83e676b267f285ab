// Package wakeup wakes goroutines that wait for an event or for a number.
package wakeup

// Notify wakes the receiver of a channel with capacity 1, and never blocks. Calls that the receiver has not yet seen merge into one.
func Notify(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
