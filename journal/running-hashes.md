# Running hashes

## Problem

A cut fixed only a count, and an aggregator counted tails without comparing them. A writer that sent one replica another record than the other two could therefore harm others.
Three tests in `test/failover/broken_writer_test.go` fail at 85212ec:

- Another agent's `applied` save became a `conflict` after the resolvers and indexers were rebuilt.
- One position had two history hashes.
- One bad body of three made a file unreadable.

## Decision

Every tail carries a running hash of its segment; [the doc comment of `replica`](../internal/server/logserver/replica/doc.go) has the rules. The alternatives below were reasoned about, not built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Which hash | 64 bits of SipHash under the cluster key | The writer's CRC-32C: five chosen bytes give a collision, as the third test does. An unkeyed hash needs 16 bytes in every cut entry, which had 9. |
| How a resolver checks headers | It compares stored hashes, and computes none. | Hashing each header again needs the body's digest in every report, and CPU on the busiest role. |
| When an aggregator forwards a header | With the report that makes it durable, which has it anyway. | At the first report, as before: records that are never agreed would fill the resolvers' header budget. |
| How a content read finds the right copy | The locator has the record's hash. | Serving only verified records: a log server learns of cuts only by querying, so this needs new packets on the healthy path. |
| How a writer proves its end | Replicas sign each record, not only their tail. | Two different tails cannot be compared without the key. |
| How recovery compares replicas | Bisection by probes. Equal tails need no further round trip, and unequal ones of a correct writer need one. | A list of all uncut hashes is unbounded. |

Two replicas that agree are not enough by themselves. A replica can agree with one peer, lose its disk, copy the other peer and agree with that one too.
Cuts could then commit two chains that no disk can match. Counting only replicas in the segment's boot would prevent that, but after a power loss with one server down, no uncut record would be published.
So a restarted or sealed replica still counts, but copies only prefixes that are already agreed.

Recovery that waits whenever two replicas differ would let a broken writer block the replacement of a dead third one. So it stops waiting once that server drains.

## Cost for each save

No message was added to the healthy path.

| Where | Added bytes |
| --- | --- |
| acknowledgement | 8; a further record in one flush adds a whole element of about 20 |
| report, to an aggregator and to a resolver | 9 (measured: 131 to 140, with a header of 120) |
| cut request, Raft entry | 8 for each entry |
| cut, sent and stored | 8 for each entry (measured: 8.7 to 16.5) |
| resolver's block; each put's row | 8; 8 |
| log file | 16 |

Three alternating runs with `-cpu 2` on a shared AMD EPYC machine of 32 cores, at load averages of 25 to 100, so the spread is wide:

| Benchmark, ns for each save | Before | After |
| --- | --- | --- |
| resolver `BenchmarkRole`, CPU time | 5,333, 5,663, 5,921 | 6,772, 5,646, 5,393 |
| sequencer `BenchmarkApplyCut` | 278, 304, 222 | 370, 367, 412 |
| aggregator `BenchmarkSave` | 785, 690, 754 | 1,019, 811, 1,192 |

The resolver's difference is within the noise. The sequencer's medians differ by 92 ns, which is 0.6% of a core at 60,000 saves a second.
On a log server, outside its mutex, `BenchmarkRunningHash` takes 0.16 µs for a body of 200 bytes, 0.49 µs for 1 KiB, 5.0 µs for 12 KiB and 420 µs for 1 MiB.

## What it costs elsewhere

- A starting log server reads the last record of each segment. Before, it read only the index. This was not measured.
- A restarted replica no longer copies an uncut record from a single peer. If the other holder is down, its report was lost and the writer is gone, that record waits for the holder.
- The repair of a retired segment first asks a sequencer for its end.
- An overwritten record stays in its file. If its replacement is damaged and the record index is then rebuilt, the old one is found again.
  Readers refuse it by its hash, but nothing counts it as damage.

## Failures on the way

- The simulator found that a full disk left the last submitted hash ahead of the tail, so the replica could never fill again.
- It also found that an agreed prefix below two different tails is not cut if its first reports are lost, because a repeat starts at the peers' tails.
  Repeating every hash would let a broken writer load the aggregators for ever, so such a prefix waits for its segment's close.
- One seed in 100,000 never published acknowledged saves. A segment was durable through 134 and closed at 132, and no member still held 134, the anchor of every header fetch.
  A log server now substitutes the end for such an anchor. It forgets the end at retirement, so a resolver also anchors cut records at the cut.
  Fetching without an anchor could commit the records of a single replica, and forwarding the end would add a field to every report.
- The simulator's disk is a map, so only real processes showed that reads of large records used the old offset of the block table.
- The mutant without a check of the seal after a flush survived 400 seeds, because the response to a seal now waits for the flush. It now removes both rules.
