// Package faults tests real processes under load. Every test records what its
// clients send and get back, and ends with the checker. No test asserts a
// duration; BenchmarkFaultTable measures those.
package faults
