package transport

// ObservePosition records that a response has shown a published position to this client.
func (d *Dialer) ObservePosition(position uint64) {
	for seen := d.seenPosition.Load(); position > seen && !d.seenPosition.CompareAndSwap(seen, position); {
		seen = d.seenPosition.Load()
	}
}

// GetSeenPosition returns the highest position that was observed.
func (d *Dialer) GetSeenPosition() uint64 { return d.seenPosition.Load() }
