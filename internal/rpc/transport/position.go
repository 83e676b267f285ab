package transport

// ObservePosition records that a response has shown a published position to this client.
// A dialer without a history ID gets responses from nodes of any history, so it records nothing.
func (d *Dialer) ObservePosition(position uint64) {
	if d.Views.Get().HistoryID == "" {
		return
	}
	for seen := d.seenPosition.Load(); position > seen && !d.seenPosition.CompareAndSwap(seen, position); {
		seen = d.seenPosition.Load()
	}
}

// GetSeenPosition returns the highest position that was observed.
func (d *Dialer) GetSeenPosition() uint64 { return d.seenPosition.Load() }
