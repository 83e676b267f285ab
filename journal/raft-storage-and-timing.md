# Raft storage and timing

Goals: one flush per commit, outcomes back within 250 ms of a leader's failure, no needless elections, and a snapshot that carries gigabytes.
All real-time figures come from one 32-core AMD EPYC machine that other jobs held at a load average of 30 to 48, so they are noisy and pessimistic.

## The log

`go test ./internal/consensus -run XXX -bench Flush -benchtime 2000x`: write 200 bytes and flush, three alternating runs.

| Option | p50, µs | CPU per flush, µs |
| --- | --- | --- |
| Own file, filled with zeros in advance (chosen) | 175, 196, 396 | 86, 103, 153 |
| Own file that grows | 221, 314, 518 | 127, 162, 209 |
| Pebble, synchronous write | 243, 306, 663 | 152, 177, 358 |

Writing the zeros 4 KiB at a time instead of at once saves 16 to 24 µs of CPU per later flush on ext4 (87, 121, 113 against 112, 141, 129), probably because the page cache then uses small folios.

The gain is small beside a 4 ms disk. The stronger reasons for an own file were that the log and the store can be flushed separately, that one record can switch to a
snapshot's store atomically, and that damage is told from a torn tail by one rule.

The store is Pebble without its write-ahead log. The applied index is in every batch, so any state that survives a crash is consistent, and the Raft log replays the rest.
The commit index is never flushed by itself; a test counts exactly one record per voter for 1 and for 4,000 proposals.

`-bench Commit`: three voters in one process, one batch of 200-byte commands at a time, three runs. CPU covers all three voters and the harness.

| Flush | Batch | p50, ms | CPU per batch, ms |
| --- | --- | --- | --- |
| native | 1 | 0.42, 0.46, 0.81 | 0.63, 0.72, 1.25 |
| native | 4,000 | 13.3, 13.5, 17.1 | 82, 87, 102 |
| 4 ms | 1 | 4.41, 4.43, 4.50 | 1.6, 1.9, 2.2 |
| 4 ms | 4,000 | 20.9, 22.4, 23.7 | 81, 86, 101 |

A commit takes one flush plus about 0.4 ms. The CPU per commit was not profiled; the three flushes explain about 0.3 ms of it.

`-bench Snapshot` restores 512 MiB in 4.5 and 6.0 s, with a Go heap of at most 16 MiB (Pebble's memtables and cache are not in that figure). Chunks go one at a time; a window would be faster, and was not needed.

## Election timers

The library draws its timeout from `crypto/rand`, between one and two times the base. That is not repeatable from a seed, and with a base of 150 ms it can exceed the goal by itself.
So only a leader's `RawNode` is ticked. A follower calls `ForgetLeader` and `Campaign` from its own timers, which are staggered by rank instead of random. Jitter starts only after a lost election.

Wrong guess: I first backed off only if the node was still a candidate at its timeout. With two voters, one rejection ends the candidacy, so two nodes with equal ranks split the vote
every 160 ms for ever. The simulation found it in 4 of 30,000 seeds.

Slow disks need two more rules. A node does not campaign while its own flush is pending, and its timeout starts when its vote is flushed. A leader hands over only if its write is four times
slower than its quorum's, because "longer than the election timeout" alone holds for every leader of a uniformly slow group. A test holds one leader with flushes of up to 1 s.

Longest time without a commit in virtual time (4 ms flushes, 1 ms round trip, 3 and 5 voters, 100 seeds each):

| Fault | Median | Longest |
| --- | --- | --- |
| leader paused | 145 ms | 151 ms |
| leader killed | 22 ms | 27 ms |
| leader stops gracefully | 20 ms | 20 ms |
| follower restarted or wiped | 19 ms | 19 ms |

## Real processes

`cutlog dev` under `cutlog bench --agents 4000 --files 20000 --file-size 256 --timeline`, one fault every 2 s, each three times. A cell is the longest wait for an outcome in that window, in ms.
A killed node restarts after 300 ms. Both histories verified, and every election in the logs matches an injected fault.

| Fault | 3 voters, 4 ms flushes, 20,000/s | 5 voters, native flushes, 60,000/s |
| --- | --- | --- |
| none | 34, 33, 71 | 101, 15,598, 1,928 |
| follower killed and restarted | 39, 49, 88 | 153, 15,639, 245 |
| leader paused for 1 s | 181, 168, 180 | 199, 13,861, 261 |
| leader killed and restarted | 68, 119, 53 | 255, 11,916, 468 |
| leader stopped and restarted | 92, 54, 35 | 124, 9,901, 106 |
| follower wiped | 42, 56, 34 | 95, 7,906, 163 |
| old disk | 62, 78, 62 | 180, 5,883, 300 |
| leader's flush takes 400 ms | 175, 203, 170 | 262, 3,904, 231 |

The second run does not show the goal met. A backlog began in a window without a fault and lasted the whole second round. The load generator itself sent up to 5.7 s late and acknowledgements, which
do not involve the sequencers, took up to 6 s, so the machine was probably saturated; the cause was not established. The run should be repeated on a quiet machine.
