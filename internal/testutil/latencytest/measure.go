// Package latencytest adds percentiles to benchmarks.
package latencytest

import (
	"slices"
	"testing"
	"time"

	"github.com/civet-labs/cutlog/internal/platform/cputime"
)

// MeasureLatencies reports the percentiles and the process's CPU time of each call of run.
func MeasureLatencies(b *testing.B, run func()) {
	var latencies []time.Duration
	cpuStart := cputime.GetProcessTime()
	for b.Loop() {
		start := time.Now()
		run()
		latencies = append(latencies, time.Since(start))
	}
	cpuNanoseconds := (cputime.GetProcessTime() - cpuStart).Nanoseconds()
	slices.Sort(latencies)
	b.ReportMetric(float64(cpuNanoseconds)/1000/float64(len(latencies)), "cpu-µs/op")
	b.ReportMetric(float64(latencies[len(latencies)/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(latencies[len(latencies)*99/100].Microseconds()), "p99-µs")
}
