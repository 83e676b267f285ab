# Splitting the three largest state machines

`consensus.Node`, the log server's `Replica` and `writer.Log` grouped their fields in structs, but nearly every method had the whole
machine as its receiver. Any of them could change any field.

| Machine | Parts that now own their transitions |
| --- | --- |
| `Node` | `gate`, `electionTimers`, `logWriter`, `snapshotSender`, `snapshotReceiver`, `proposalQueue`, `readQueue` |
| `Replica` | `segmentTable`, `catalog`, `admission`, `batcher`, `acknowledger`, `reporter`, `filler`, `peerGroup` |
| `Log` | `recordQueue`, `replicator`, `lagWindow`, `rollPolicy` |

A part points to the siblings that it needs, not to its machine. The gate calls back through an interface of three methods.
The machine keeps what spans parts, such as handling an append.

## The check

The simulator's `-trace-seed` output was compared before and after for seeds 1 to 40, with addresses removed.
The writer's unit tests passed, but the traces showed two differences:

1. A mistake: a log that opened at a sequence above 1 left `admitted` at 0.
2. An accidental fix, in about a third of the seeds. The lag window had a case that lifted it at once when the lag was small and every record was
   admitted. It ran after `published` had been incremented and before the entry was removed, so `getLast` was one too high, and it never matched.
   An atomic `popPublished` made it match. The case was deleted, to keep the behaviour that [write-admission.md](write-admission.md) measured.

After that 39 traces were equal. Seed 26 varies from run to run in the bytes of an `Append`, before the split too; its most frequent trace was equal.
