// Package sim runs the production state machines of a whole cluster in one
// goroutine, under faults drawn from a seed, and checks cutlog's promises.
package sim

import (
	"container/heap"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

type event struct {
	time   time.Duration
	number uint64 // breaks ties, so that the order is deterministic
	run    func()
}

type eventHeap []event

func (h eventHeap) Len() int      { return len(h) }
func (h eventHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h eventHeap) Less(i, j int) bool {
	return h[i].time < h[j].time || h[i].time == h[j].time && h[i].number < h[j].number
}
func (h *eventHeap) Push(element any) { *h = append(*h, element.(event)) }
func (h *eventHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// world is one simulated run.
type world struct {
	random *rand.Rand
	trace  io.Writer // nil unless the run is traced
	now    time.Duration
	events eventHeap
	// eventCount also numbers the events.
	eventCount uint64
	failure    error

	scenario scenario
	network  network
	// initialView is the cluster file; newestView is the newest committed view.
	initialView, newestView *cluster.View
	processes               map[protocol.Address]*process
	nodes, clients          []*process
	isHealed                bool
	observer                observer
}

func (w *world) schedule(delay time.Duration, run func()) {
	w.eventCount++
	heap.Push(&w.events, event{w.now + delay, w.eventCount, run})
}

// runUntil runs events until the deadline or the first failure.
func (w *world) runUntil(deadline time.Duration) {
	for w.failure == nil && len(w.events) > 0 && w.events[0].time <= deadline {
		next := heap.Pop(&w.events).(event)
		w.now = next.time
		next.run()
	}
	if w.failure == nil {
		w.now = deadline
	}
}

func (w *world) fail(format string, arguments ...any) {
	if w.failure == nil {
		w.failure = fmt.Errorf("at %s: %s", w.now, fmt.Sprintf(format, arguments...))
	}
}

func (w *world) log(format string, arguments ...any) {
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%12.6f %s\n", w.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

func (w *world) drawChance(probability float64) bool { return w.random.Float64() < probability }

// drawDuration is log-uniform, so that every order of magnitude is tried equally often.
func (w *world) drawDuration(low, high time.Duration) time.Duration {
	return time.Duration(float64(low) * math.Pow(float64(high)/float64(low), w.random.Float64()))
}

func (w *world) newRandom() *rand.Rand { return rand.New(rand.NewPCG(w.random.Uint64(), 0)) }

func drawElement[T any](w *world, elements []T) T { return elements[w.random.IntN(len(elements))] }
