package controller

import "time"

// CheckpointLag gives a new leader the start of the archive's lag, which would otherwise be the election. Every sequencer has one.
type CheckpointLag struct {
	// Since is when the applied state last gained a checkpoint or needed none. It is not before this process's first tick.
	Since           time.Duration
	isStarted       bool
	committedNumber uint64
}

// UpdateCheckpointLag runs at each tick.
func (e *Environment) UpdateCheckpointLag() {
	lag, current := &e.CheckpointLag, e.State
	isCovered := current.View.ArchiveURL == "" || current.LastPosition == 0 ||
		current.IsUnchanged && current.Committed.Number == current.LastAttempt
	if isCovered || !lag.isStarted || lag.committedNumber != current.Committed.Number {
		*lag = CheckpointLag{Since: e.Now, isStarted: true, committedNumber: current.Committed.Number}
	}
}
