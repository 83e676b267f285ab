package retry

import (
	"sync"
	"time"
)

const (
	// An extra attempt costs as much as attemptCost successful calls earn.
	attemptCost = 10
	maxDebt     = 10 * attemptCost
	// ProbeInterval paces the attempts that are allowed beyond the budget.
	ProbeInterval = 200 * time.Millisecond
)

// Budget limits a client's retries and hedges to a tenth of its successful calls, after a burst of ten.
// The zero value is full. It is safe for concurrent use.
type Budget struct {
	mutex       sync.Mutex
	debt        int
	nextProbeAt time.Time
}

// RecordSuccess earns a tenth of an attempt.
func (b *Budget) RecordSuccess() { b.repay(1) }

// RefundAttempt returns the cost of an attempt that duplicated no work.
func (b *Budget) RefundAttempt() { b.repay(attemptCost) }

func (b *Budget) repay(amount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.debt = max(b.debt-amount, 0)
}

// TakeAttempt reports whether the budget covers one more attempt, and charges it.
func (b *Budget) TakeAttempt() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.debt+attemptCost > maxDebt {
		return false
	}
	b.debt += attemptCost
	return true
}

// TakeProbe allows one attempt in each ProbeInterval. Without successes nothing
// refills the budget, so a probe has to discover the end of an outage.
func (b *Budget) TakeProbe(now time.Time) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if now.Before(b.nextProbeAt) {
		return false
	}
	b.nextProbeAt = now.Add(ProbeInterval)
	return true
}
