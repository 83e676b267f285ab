// Package faults pauses, kills or slows one node of each role under load. No test asserts a
// duration; BenchmarkFaultTable measures those.
package faults
