# Review of the server side

This review was made by a model that had written none of the code. It covered every production file of the server packages, their internals and format pages, and
part of their tests, and searched for duplicates and, with `deadcode` (with and without `-test`), for dead code. Nothing was timed.

## Bugs

| Bug | Fix | Regression test, which failed before the fix |
| --- | --- | --- |
| Inbound streams and the sequencer's routes run on goroutines of `net/http`, which recovers panics. A broken invariant, such as a panic of Raft, was logged at the debug level, and the node continued with a half-applied step. Found by reading; no such panic was seen. | A panic in a step ends the process. One in any other route aborts that request and is logged as an error, so that a bad query cannot stop every indexer. | `node/panic_test.go` |
| An `OpenSegment` whose `Previous` was above every segment ID never counted as served. The leader opened a segment, recovered it, and would have repeated that without end. | It is refused as invalid. | `TestUnknownPreviousSegmentOpensNothing` |
| Two of the three Pebble loggers answered a fatal error with a panic, which `net/http` could recover in the sequencer. | One logger, which exits. | none |

## Structure

| Finding | Change |
| --- | --- |
| Seven non-blocking sends, three loops over view changes, two lists of voters, two encodings of a replica | `wakeup.Notify`, `ViewHolder.Follow`, `View.ListVoters`, `Replica.Code` |
| Six conditions in the start gate existed only so that tests could omit a rule | The tests apply them through an overlay (`internal/mutationtest`, shared with the simulator). One build serves all six, which takes about 3 s, so the fixed scenarios still run by default. The 2,000-seed counts in [start-gate.md](start-gate.md) were not repeated. |
| Files with two jobs | Metrics, identity, checkpoint transfer, the gate's answers, Raft reads and the Raft directory have their own files. |
| One unused method, one unused parameter, six unused exports, one warning that was logged twice | removed or unexported |
| Everyday words: census, obstacle, news, reminder, victim, fresh, note, set aside | renamed |
| Docs omitted the wipe after an override, the spacing of cut requests, and that large headers are not reported | added |

## Left as it is

| Finding | Reason |
| --- | --- |
| Three sets of Pebble options | They share almost no value, and each has its own measurements. |
| Three checksummed layouts: log entries, Raft frames, `node.state` | They are different on-disk formats. What they share is one call of `hash/crc32`. |
| `clampTail` in the sequencer equals `clampToEnd` in the log server | The simulator breaks the sequencer's alone, to show that it is needed. |
| `logquery` hedges without `transport.DoHedged` | It merges partial answers from several replicas; `DoHedged` takes the first whole one. |
| Size options that only tests set, such as `RetainedEntries`, `chunkBytes`, `FileBytes` and `EpochLength` | They select no other code path. |
| In-memory storage in production packages | The simulator imports it, and some of it implements unexported interfaces. |
| A writer can close its own segment at an `End` that no replica holds | That stops only its own agent, and `status` lists the segment. The leader would have to ask the replicas at each roll. |
| `auth`, `launcher` and `protocol` have no unit tests | Tests on real processes and `FuzzFrames` cover them. |

No unbounded queue was found.
