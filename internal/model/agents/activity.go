package agents

import (
	"math"
	"time"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// A rate covers the current period and the one before it.
const periodMilliseconds = 10_000

// Activity sums the changes of one agent. It takes its times from their headers, so every resolver and every replay computes the same.
type Activity struct {
	// ByteCount is the uncompressed size of the files that the changes put, whether or not they applied.
	ByteCount, ConflictCount uint64
	// LastUnixMilliseconds is the time of the last valid change.
	LastUnixMilliseconds uint64
	// periodCounts has the numbers of changes in the period of that time, and in the one before.
	periodCounts [2]uint32
}

// Code implements codec.Value.
func (a *Activity) Code(c *codec.Coder) {
	codec.Uint(c, &a.ByteCount)
	codec.Uint(c, &a.ConflictCount)
	codec.Uint(c, &a.LastUnixMilliseconds)
	codec.Uint(c, &a.periodCounts[0])
	codec.Uint(c, &a.periodCounts[1])
}

// getPeriodCounts returns periodCounts at a later time. An earlier time, from another clock, counts as the same period.
func (a *Activity) getPeriodCounts(unixMilliseconds uint64) [2]uint32 {
	switch period, lastPeriod := unixMilliseconds/periodMilliseconds, a.LastUnixMilliseconds/periodMilliseconds; {
	case period <= lastPeriod:
		return a.periodCounts
	case period == lastPeriod+1:
		return [2]uint32{0, a.periodCounts[0]}
	}
	return [2]uint32{}
}

// AddChange ignores an invalid change, which has no header.
func (a *Activity) AddChange(status change.Status, unixMilliseconds, byteCount uint64) {
	if status == change.StatusInvalid {
		return
	}
	if status == change.StatusConflict {
		a.ConflictCount++
	}
	a.periodCounts = a.getPeriodCounts(unixMilliseconds)
	a.periodCounts[0]++
	a.ByteCount, a.LastUnixMilliseconds = a.ByteCount+byteCount, unixMilliseconds
}

// ComputeRate returns the changes per second in the last 10 to 20 seconds before now, rounded to a hundredth.
func (a *Activity) ComputeRate(now time.Time) float64 {
	unixMilliseconds := uint64(now.UnixMilli())
	counts, windowSeconds := a.getPeriodCounts(unixMilliseconds), float64(periodMilliseconds+unixMilliseconds%periodMilliseconds)/1000
	return math.Round(100*(float64(counts[0])+float64(counts[1]))/windowSeconds) / 100
}

// Summary describes an agent that has a published change.
type Summary struct {
	Name        string `json:"agent"`
	IsSuspended bool   `json:"suspended"`
	// SavesPerSecond covers the last 10 to 20 seconds.
	SavesPerSecond float64 `json:"saves_per_second"`
	// ByteCount and ConflictCount cover all its changes. ByteCount is the uncompressed size of the files that they put.
	ByteCount     uint64 `json:"bytes"`
	ConflictCount uint64 `json:"conflicts"`
	LastSequence  uint64 `json:"last_sequence"`
	LastPosition  uint64 `json:"last_position"`
	// LastTime is by the writer's clock. It is zero if the agent has not saved since the upgrade to cluster version 5.
	LastTime time.Time `json:"last_time,omitzero"`
}

// List is the agents that match a pattern, in the order of their first opens.
type List struct {
	// Position is the head at the start. Agents reflects at least the changes through it.
	Position uint64    `json:"position"`
	Agents   []Summary `json:"agents"`
	// Rules has all suspensions and their exceptions, whatever the pattern.
	Rules Rules `json:"rules"`
}

// Page is one part of a List.
type Page struct {
	List
	// NextCursor is 0 on the last page.
	NextCursor uint32 `json:"next_cursor,omitempty"`
}
