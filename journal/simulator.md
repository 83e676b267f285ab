# The simulator

## Problem

A test on real processes takes seconds and meets a few dozen interleavings. The dangerous cases need three or four rare events
in one order: a flush that completes after a seal, say, on a replica that then loses power.

## Options

| Option | Verdict |
| --- | --- |
| A model of the protocol, checked exhaustively | Not built. It checks the design, and the bugs that we expected were in retries and timers, which a model omits. |
| Real processes under a fault injector | Built too (`test/faults`, `test/promises`). About 1,200 faults in all, and a failure does not replay. |
| The production state machines in one goroutine, on a virtual clock | Chosen. A seed costs about 0.1 s of CPU and replays exactly. |

The price was paid in the design: no machine reads a clock, starts a goroutine or depends on a map's order, and each storage interface has an
in-memory twin with explicit flushes, torn writes and copies. Files, Pebble, sockets and the gateway stay outside, and all eight findings of the
[promise check](promise-check.md) were there or in the clients.

Each seed draws a subset of the faults, so that a rare combination is not masked by a common one. It also shrinks the retained Raft entries,
the cut window and the header budget, so that snapshots, fetches and flow control run in a history of a few hundred changes.

## What it found

The first run of 100,800 seeds, with about 49 million acknowledged saves, had one failure. In seed 36736 a replaced sequencer exited as soon as the view
dropped it, which was before Raft had. The other voters then restarted, and their start gate waited for it for ever. The view and Raft now drop a voter
in one entry (commit 6376254). No safety check failed in that run; the check of convergence found this.

## Deliberately broken rules

Each mutation is a textual edit of a production file, compiled through `go test -overlay`, so the product has no switch for it. The test
fails if an edit no longer applies. The seeds are from the first version of the simulator, and move with every change of the code.

| Broken rule | First failing seed |
| --- | --- |
| A replica acknowledges before the flush | 182 |
| A sealed replica acknowledges | 1 |
| The seal is not checked again after the flush | 9 |
| A restarted replica acknowledges | 1 |
| Recovery trusts a restarted replica | 88 |
| Recovery seals only one replica | 14 |
| Recovery takes the last tail, not the longest | 9 |
| Recovery does not copy to a majority | 17 |
| A close ignores what is already cut | 26 |
| A cut passes a segment's end | 14 |
| A head query skips `ReadIndex` | 8 |
| One replica makes a tail durable | 20 |
| A roll drops an acknowledged record | 13 |
| The start gate is skipped | 8 |

**Two more survived, and were dropped:** "a retired segment accepts appends" and "a segment is cut before its predecessor". In each case a second check in
the product refuses the same thing, so the edit changed no behaviour. The start gate's six rules have [their own mutations](start-gate.md).

[simulator-gaps.md](simulator-gaps.md) records what this first version missed, and how it was extended.

## The last full run

Seeds 1 to 100,000 passed at commit 5791b46, with 48.7 million acknowledged saves, in under three minutes on 64 cores. They passed again at ab586f8.
