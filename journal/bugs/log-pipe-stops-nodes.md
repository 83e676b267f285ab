# A stalled or closed standard error stopped nodes

**Found by** a model that followed public bug reports of other projects.

**Symptom.** When the reader of standard error stalled, a sequencer's Raft loop blocked, with a clean status. When it exited, `serve` and
its nodes died of SIGPIPE.

**Cause.** Log lines were written synchronously, some under the state machine's mutex. Go ends a process whose write to descriptor 2 gets
`EPIPE`, unless it receives SIGPIPE.

**Fix.** `serve` and `dev` queue up to 1 MiB of lines for a background writer, drop the rest and log their count, and receive SIGPIPE. An
exit waits at most 2 s for the queue, also after a panic or a fatal error of Pebble.

**Cost.** A killed process loses the lines that were still queued.

**Tests.** `TestNodeWorksWithoutAReaderOfItsLog`, `TestStalledReaderCostsOnlyTheLinesBeyondTheQueue`.
