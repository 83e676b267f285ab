package loadgen

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
)

// editDeadline is the time from its intended send within which an edit should be applied.
const editDeadline = time.Second

// EditCounts describes edits with all their attempts. The first attempt of each is a save of the main load.
type EditCounts struct {
	Offered uint64 `json:"offered"`
	Applied uint64 `json:"applied"`
	// Rebased edits were applied after their first attempt had lost.
	Rebased        uint64 `json:"rebased"`
	MergeConflicts uint64 `json:"merge_conflicts"`
	// Retries counts the attempts after the first.
	Retries         uint64 `json:"retries"`
	AppliedWithin1s uint64 `json:"applied_within_1s"`
	// FractionWithin1s is AppliedWithin1s divided by the offered edits that had no merge conflict.
	FractionWithin1s float64 `json:"fraction_within_1s"`
	// Latency runs until the outcome of the attempt that applied.
	Latency Latency `json:"applied_ms"`
}

// EditReport is the result of --rebase.
type EditReport struct {
	EditCounts
	// Burst covers only the edits that were due in a burst.
	Burst *EditCounts `json:"burst,omitempty"`
	Errors
}

func (c *EditCounts) merge(other *EditCounts) {
	c.Offered += other.Offered
	c.Applied += other.Applied
	c.Rebased += other.Rebased
	c.MergeConflicts += other.MergeConflicts
	c.Retries += other.Retries
	c.AppliedWithin1s += other.AppliedWithin1s
	c.FractionWithin1s = computeRatio(float64(c.AppliedWithin1s), float64(c.Offered-c.MergeConflicts))
	c.Latency.merge(other.Latency)
}

// mergeEditReports accepts nil for either.
func mergeEditReports(target, other *EditReport) *EditReport {
	if other == nil {
		return target
	}
	target = cmp.Or(target, &EditReport{})
	target.EditCounts.merge(&other.EditCounts)
	if target.Errors.merge(other.Errors); other.Burst != nil {
		target.Burst = cmp.Or(target.Burst, &EditCounts{})
		target.Burst.merge(other.Burst)
	}
	return target
}

func (r *EditReport) removeBuckets() {
	if r.Latency.Buckets = nil; r.Burst != nil {
		r.Burst.Latency.Buckets = nil
	}
}

func (t table) addEdits(name string, edits *EditCounts) {
	t.addRow(name,
		"%.2f%% of those that merge were applied within 1 s: %d offered, %d applied, %d of them rebased, %d merge conflicts, %d retries",
		100*edits.FractionWithin1s, edits.Offered, edits.Applied, edits.Rebased, edits.MergeConflicts, edits.Retries)
	t.addRow("  until applied", "%s", edits.Latency)
}

// editMeter measures edits by the phase in which they were due.
type editMeter struct {
	saves  *saveMeter
	phases [phaseCount]struct {
		applied, rebased, mergeConflicts, retries, appliedInTime atomic.Uint64
		latency                                                  histogram
	}
	errors errorCounter
}

func (m *editMeter) countEdit(intendedTime, endTime time.Duration, first, last client.Receipt, err error) {
	phase := &m.phases[m.saves.schedule.getPhaseIndex(intendedTime)]
	phase.retries.Add(last.Sequence - first.Sequence)
	switch {
	case err != nil:
		m.errors.add(err)
	case last.Status == change.StatusConflict:
		phase.mergeConflicts.Add(1)
	case last.Status == change.StatusApplied:
		phase.applied.Add(1)
		phase.rebased.Add(min(last.Sequence-first.Sequence, 1))
		if phase.latency.add(endTime - intendedTime); endTime-intendedTime <= editDeadline {
			phase.appliedInTime.Add(1)
		}
	}
}

func (m *editMeter) getReport() *EditReport {
	report := &EditReport{Errors: m.errors.getErrors()}
	for index := range m.phases {
		phase := &m.phases[index]
		counts := &EditCounts{
			Offered: m.saves.phases[index].offered.Load(), Applied: phase.applied.Load(), Rebased: phase.rebased.Load(),
			MergeConflicts: phase.mergeConflicts.Load(), Retries: phase.retries.Load(), AppliedWithin1s: phase.appliedInTime.Load(),
			Latency: phase.latency.getLatency(),
		}
		if report.EditCounts.merge(counts); index == burstPhase && m.saves.schedule.burstRate > 0 {
			report.Burst = &EditCounts{}
			report.Burst.merge(counts)
		}
	}
	return report
}
