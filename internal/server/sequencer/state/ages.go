package state

import (
	"slices"

	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// Two samples are at most 1/ageResolution of their age apart, unless they were recorded further apart. A year then takes about 400.
const ageResolution = 16

// AgeClock gives a lower bound on the age of each position. It adds up the time that successive leaders have measured with their
// monotonic clocks, so no wall clock affects it, and it stands still without a leader. A copy is immutable.
type AgeClock struct {
	Milliseconds uint64
	// Samples ascend.
	Samples []AgeSample
}

// AgeSample says that Position was published when the clock showed Milliseconds.
type AgeSample struct{ Position, Milliseconds uint64 }

// Code implements codec.Value.
func (a *AgeClock) Code(c *codec.Coder) {
	codec.Uint(c, &a.Milliseconds)
	codec.Slice(c, &a.Samples, func(c *codec.Coder, sample *AgeSample) {
		codec.Uint(c, &sample.Position)
		codec.Uint(c, &sample.Milliseconds)
	})
}

// FindPosition returns the last position that is known to be at least ageMilliseconds old, or 0.
func (a *AgeClock) FindPosition(ageMilliseconds uint64) uint64 {
	for _, sample := range slices.Backward(a.Samples) {
		if a.Milliseconds-sample.Milliseconds >= ageMilliseconds {
			return sample.Position
		}
	}
	return 0
}

// advance returns the clock after elapsedMilliseconds, with a sample of head, and without those through oldest.
func (a *AgeClock) advance(elapsedMilliseconds, head, oldest uint64) AgeClock {
	next, samples := AgeClock{Milliseconds: a.Milliseconds + elapsedMilliseconds}, a.Samples
	if head > a.FindPosition(0) {
		samples = append(slices.Clip(samples), AgeSample{head, next.Milliseconds})
	}
	for index, sample := range samples {
		isRedundant := false
		if len(next.Samples) > 0 && index+1 < len(samples) {
			earlier, later := next.Samples[len(next.Samples)-1].Milliseconds, samples[index+1].Milliseconds
			isRedundant = ageResolution*(later-earlier) <= next.Milliseconds-later
		}
		if sample.Position > oldest && !isRedundant {
			next.Samples = append(next.Samples, sample)
		}
	}
	return next
}

// truncate returns the clock without the samples after head.
func (a *AgeClock) truncate(head uint64) AgeClock {
	return AgeClock{a.Milliseconds, slices.DeleteFunc(slices.Clone(a.Samples), func(sample AgeSample) bool { return sample.Position > head })}
}
