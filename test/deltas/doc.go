// Package deltas tests delta bases, long chains and content that does not decode, on real processes.
package deltas
