package checkpoints

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/archive"
)

const (
	// claimCheckInterval separates the reads of the archive's claim.
	claimCheckInterval = 2 * time.Second
	// An outage begins when no read of the claim has had a result for outageTimeout.
	outageTimeout = 5 * time.Second
)

// claimMonitor reads the archive's claim while disks can grow. A cycle checks the identity only at its start, and can wait for any time.
type claimMonitor struct {
	archiver               *Archiver
	isReading, isProposing bool
	nextReadAt             time.Duration
	// isUnconfirmed means that every read since unconfirmedSince has failed, or still runs. failure is the last error.
	isUnconfirmed    bool
	unconfirmedSince time.Duration
	failure          string
	// describeCheckWait belongs to a listing that was requested after the last failed read. It is nil until a read succeeds.
	describeCheckWait func() string
}

func (m *claimMonitor) tick() {
	a := m.archiver
	isActive := a.State.Outage.IsActive
	isNeeded := a.attempt != nil || a.State.Committed.Number != 0 && (isActive || m.isUnconfirmed || !a.isCovered())
	if isNeeded && !m.isReading && a.Now >= m.nextReadAt {
		m.readClaim()
	}
	switch {
	case m.isProposing:
	case m.isUnconfirmed && a.Now >= m.unconfirmedSince+outageTimeout:
		if m.describeCheckWait = nil; !isActive && a.State.Committed.Number != 0 {
			m.proposeOutage(true)
		}
	case isActive && m.describeCheckWait != nil && m.describeCheckWait() == "":
		m.proposeOutage(false)
	}
}

func (m *claimMonitor) readClaim() {
	a, historyID := m.archiver, m.archiver.State.View.HistoryID
	if m.isReading = true; !m.isUnconfirmed {
		m.isUnconfirmed, m.unconfirmedSince = true, a.Now
	}
	read := func(ctx context.Context, store archive.Store) error { return store.CheckHistory(ctx, historyID) }
	a.checkpoints.startTask(read, func(err error) {
		m.isReading, m.nextReadAt = false, a.Now+claimCheckInterval
		isLost := archive.IsLoss(err) || archive.IsStorageLoss(err)
		switch {
		case !a.isCurrent():
		case err != nil && !isLost:
			m.failure, m.describeCheckWait = err.Error(), nil
		default:
			m.isUnconfirmed, m.failure = false, ""
			a.isVerified = a.isVerified && !isLost // this ends an attempt, and the next cycle records the damage
			if a.State.Outage.IsActive && m.describeCheckWait == nil {
				m.describeCheckWait = a.checkpoints.RequestCheck(false)
			}
		}
	})
}

func (m *claimMonitor) proposeOutage(isActive bool) {
	a := m.archiver
	a.Logger.Warn("the outage of the archive has changed", "is_active", isActive, "error", m.failure)
	m.isProposing, m.describeCheckWait = true, nil
	finish := func(error) { m.isProposing = false } // a later tick repeats a refused proposal
	if err := a.Propose(a.State.PlanOutage(isActive, false), finish); err != nil {
		finish(err)
	}
}

// DescribeOutage returns "" unless an outage of the archive holds trimming.
func (a *Archiver) DescribeOutage() string {
	if !a.State.Outage.HoldsTrimming() {
		return ""
	}
	cause := "it cannot be read: " + cmp.Or(a.claimMonitor.failure, "no response")
	if describeWait := a.claimMonitor.describeCheckWait; describeWait != nil {
		cause = "that waits for " + cmp.Or(describeWait(), "a Raft commit")
	}
	return fmt.Sprintf("nothing is trimmed until the archive is known to have its objects, and %s; "+
		"if the disks fill and the objects are safe, resume trimming with `cutlog cluster accept-data-loss %s`", cause, protocol.ArchiveLossName)
}
