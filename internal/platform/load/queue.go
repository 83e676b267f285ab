// Package load measures the load of this process: its use of the processors, and the waiting time in each of its queues.
package load

import (
	"math/bits"
	"sync/atomic"
	"time"
)

// The queues in which work waits for this process. docs/metrics.md describes each.
var (
	Scheduler    = addQueue(&Queue{Name: "scheduler"})
	Handshakes   = addQueue(&Queue{Name: "handshakes"})
	ControlCalls = addQueue(&Queue{Name: "control_calls"})
	PointCalls   = addQueue(&Queue{Name: "point_calls"})
	BulkCalls    = addQueue(&Queue{Name: "bulk_calls"})
	HTTPSaves    = addQueue(&Queue{Name: "http_saves"})
	HTTPReads    = addQueue(&Queue{Name: "http_reads"})
	HTTPBulk     = addQueue(&Queue{Name: "http_bulk"})
	Appends      = addQueue(&Queue{Name: "appends"})
	Flushes      = addQueue(&Queue{Name: "flushes"})
	Pipeline     = addQueue(&Queue{Name: "pipeline"})
	SlotWrites   = addQueue(&Queue{Name: "slot_writes"})
)

// The queues in which work waits for another process.
var (
	Positions  = addQueue(&Queue{Name: "positions", isRemote: true})
	UncutTails = addQueue(&Queue{Name: "uncut_tails", isRemote: true})
	Sends      = addQueue(&Queue{Name: "sends", isRemote: true})
)

// Queues lists every queue.
var Queues []*Queue

// The bound of bucket i is firstBucketBound << i, so the last is 33 s. That bucket also takes longer waits.
const (
	firstBucketBound = 125 * time.Microsecond
	bucketCount      = 19
)

// Queue counts the waiting times of one kind of work. It is safe for concurrent use.
type Queue struct {
	Name string
	// isRemote means that a long wait does not show this process to be overloaded.
	isRemote bool

	counts            [bucketCount]atomic.Uint64
	totalMicroseconds atomic.Uint64
	getOldestAge      atomic.Pointer[func() time.Duration]
}

func addQueue(queue *Queue) *Queue {
	Queues = append(Queues, queue)
	return queue
}

// ObserveWait counts one wait that has ended. A nil Queue ignores it.
func (q *Queue) ObserveWait(wait time.Duration) {
	if q != nil {
		q.addWaits(max(wait, 0), 1)
	}
}

// ObserveSince counts a wait from start until now.
func (q *Queue) ObserveSince(start time.Time) { q.ObserveWait(time.Since(start)) }

func (q *Queue) addWaits(wait time.Duration, count uint64) {
	q.counts[min(bits.Len64(uint64(wait/firstBucketBound)), bucketCount-1)].Add(count)
	q.totalMicroseconds.Add(uint64(wait.Microseconds()) * count)
}

// WatchOldestAge makes each Monitor.Sample count the age of the oldest item as a wait, unless it is 0.
// A queue that nothing leaves would otherwise look empty.
func (q *Queue) WatchOldestAge(getOldestAge func() time.Duration) {
	q.getOldestAge.Store(&getOldestAge)
}

// GetHistogram returns the waits since the start of the process.
func (q *Queue) GetHistogram() (histogram Histogram) {
	for index := range q.counts {
		histogram.Counts[index] = q.counts[index].Load()
	}
	histogram.TotalSeconds = float64(q.totalMicroseconds.Load()) / 1e6
	return histogram
}

// Histogram is a distribution of waits.
type Histogram struct {
	Counts       [bucketCount]uint64
	TotalSeconds float64
}

// Subtract returns the waits since earlier.
func (h Histogram) Subtract(earlier Histogram) Histogram {
	for index := range h.Counts {
		h.Counts[index] -= earlier.Counts[index]
	}
	h.TotalSeconds -= earlier.TotalSeconds
	return h
}

// GetCount returns the number of waits.
func (h Histogram) GetCount() (total uint64) {
	for _, count := range h.Counts {
		total += count
	}
	return total
}

// ComputeQuantile interpolates within a bucket. It returns 0 if there are no waits.
func (h Histogram) ComputeQuantile(fraction float64) time.Duration {
	rank, lowerBound := fraction*float64(h.GetCount()), time.Duration(0)
	for index, count := range h.Counts {
		upperBound := firstBucketBound << index
		if count > 0 && rank <= float64(count) {
			return lowerBound + time.Duration(rank/float64(count)*float64(upperBound-lowerBound))
		}
		rank, lowerBound = rank-float64(count), upperBound
	}
	return 0
}
