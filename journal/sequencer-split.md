# Splitting the sequencer into controllers

## Problem

`sequencing` had short files and one large type. Before the archive, `leader` had 141 methods in 29 files and embedded the 110 of `Machine`, and the archive's `archiver` embedded both.
Any method could read or write any field, including the replicated state. Markers, restore points and repair would all have become further methods of it.

## Options

| Question | Option | Verdict |
| --- | --- | --- |
| How a controller returns commands | As the result of a pure function | No. Raft refuses a proposal at once when its queue is full, and the controllers branch on that: a refused cut queues its tails again, and a refused close keeps its phase. Most proposals also have a callback. Returned lists would need a second path for refusals, and would change the order of events. |
| | **Through `Environment.Propose`** | The state still changes only in `State.Apply`. A controller sees three methods of Raft, and `reconcile` and `takeover` a few more, through their own interfaces. |
| The leader's soft state about a segment | A map in each controller | No. A cut would cost further lookups for each tail, and recoveries and queued tails outlive their segment's place in the state, so the maps would need their own expiry. |
| | **Two untyped fields of `state.Segment`** | Each is private to one package by its type. They are allocated at first use, and dropped with the segment. |
| The cycle between cuts and recovery | One package | No. Only one question crosses: how much of a frozen segment may be cut. |
| | **`segments` imports `cuts`, and passes it that function** | |
| The takeover and restores from copies | Leave them in `Machine` | No. They are 950 lines with their own state, and are the next to change. They became `takeover`. |
| The tests | Move each to its controller | Only those of `state`, and of pure decisions in `status` and `takeover`. The others run three real machines through several controllers, and stay in `sequencing`. They need some timeouts exported. |

None of the options was timed.

## Method

A refactoring of this size cannot be reviewed line by line, so the simulator was the oracle. The hash of the full trace and the checksum of every encoded message were recorded for 400 seeds, each with and without an archive.

1. Within the one package, every method moved to a narrow type, and every field to its owner. A throwaway tool on `go/types` rewrote the selectors, and printed which type needs which. The cycles that it showed became callbacks or parameters.
2. A second tool moved the declarations to packages, and exported only the names that another package uses.

The first 100 seeds were equal after each step, and all 400 at the end.

## Surprises

- The traces of two runs of one binary differed at first: relayed requests print the address of their payload. The comparison removes addresses; the checksum covers those payloads.
- Exporting a field can shadow one that is embedded. `segment.log` became `Segment.Log`, which hid the log ID. The compiler noticed only because the types differ, so the field is `AgentLog`.
- Reading the status has effects: it starts to track unknown nodes, and schedules requests for proofs. The order of its calls had to stay.
- A mutant that removes a package's only use no longer compiles. Two of the 86 edits in the moved code had to keep a reference. Matching texts is not enough, so each was also compiled.

## Names

Moved code says *heartbeat multiplier* for stride, *connectivity score* for reach, *high-water mark* for witness, *rejoin* for the start gate, and *trim position* for floor.
The messages, `consensus`, the log servers and all that users see keep the earlier names.
