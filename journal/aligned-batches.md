# Fewer wakeups for a save: aligned batches, and one processor

## Problem

A campaign save cost the servers 1,520 µs, of which storage work and encryption are 250. The goal was 1,000, with 1,200 in the agents, five times PostgreSQL's edits, and 0.1 cores when idle.
**The servers' cost fell to about 1,050 µs, the agents' to 1,750, and an idle cluster's to 0.19 cores. So each goal is missed.**

Unless stated, figures are from `scripts/bench_saves.py` on 5 cores of a shared machine, whose other 27 cores were busy. Equal runs differ by 10%, and all work is slower than on a quiet machine.
The campaign ran at `--size 0.12`: 570 saves/s on 2 indexers, 3 log servers and 2 resolvers. **The rounds cost as much at that size as at any, so its µs are not comparable with the 1,520.**

## Where the time went

The profiles are flat. A process wakes for one small message, with cold caches, so even a lookup in a map takes microseconds. Only fewer wakeups help.

| Role, at 487032c2 and 750 saves/s | µs for a save | Of which | Its least work |
| --- | --- | --- | --- |
| indexers | 617 | scheduler, `epoll` and `futex` 127; sockets 74; stack growth 24 | 2.4 reads of 17 KB, an outcome, and two copies of rows and content: about 250 |
| log servers | 728 | flushes 187; scheduler, `epoll` and `futex` 193; sockets 84 | three reads and three writes of a socket, and 9 KB of page cache: about 110 |
| resolvers, aggregators, sequencers | 1,205 | nearly all for each cut, and not for each save | about 20 |
| agents | 1,975 | SHA-256 588, of which the checker's own are 308; zstd 390; sockets 120 | hashes, decoding and sockets: about 900 with the checker |

The last column is an estimate from the same profiles.

## Changes

1. **Log servers flush at the multiples of 8 ms on the wall clock.** The interval used to fall to 0 at 12,000 saves/s, on the guess that a heavy load batches itself. It does, but only as far as the flush takes.
   The limit of an eighth of a writer's period became a quarter, in powers of two, so that all servers share their instants. A writer that waits for each save can lose up to 30% by calculation, instead of 12%.
2. **Writers hold appends until 2 ms before the flush,** which each `Acknowledge` announces. The records would wait at the server anyway. One client's appends share a packet, and a server wakes once for all clients.
   A first version sent a record at once inside those 2 ms. It raced with the replicas' timers, so they flushed different batches. Clocks that differ, or a delay above 2 ms, cost up to one interval.
3. **A quiet node runs on one processor.** With two, Go wakes a second thread after every return from `epoll`, whatever the goroutine does. So running a request on the goroutine that read it would save little,
   and would let a slow disk block its connection; it was not built. [The earlier objection](light-load.md), that a burst ends before the count rises, is met by samples of 25 to 50 ms in the roles that tick anyway.
4. A handler writes its own response, a point read's goroutine grows its stack once, and a socket call allocates nothing.
5. Periodic work starts on multiples of its interval, so that timers and heartbeats share wakeups. An indexer's timers had three periods and phases; it woke 360 times a second, and now 217.
6. Deltas below 8 KiB use S2 and a Huffman code. The search for matches skips blocks inside a long literal. A save resumes SHA-256 after the prefix that it shares with its base, from states that the read's verification has kept.

## Result

Alternating runs, each verified. 8ded3152 also has [one cut for each batch](one-cut-for-each-batch.md) and other work on the indexers. The last two columns are that commit with one change disabled.

| | 487032c2 | 8ded3152 | Without change 2 | Without change 3 |
| --- | --- | --- | --- | --- |
| Campaign: servers, µs | 3,450; 3,681; 3,820 | 2,688; 2,724; 2,682 | 2,947; 2,716; 2,780 | 2,851; 2,851; 2,991 |
| of which indexers | 698, 764, 810 | 598, 621, 585 | 601, 565, 573 | 633, 612, 677 |
| of which log servers | 927, 966, 1,013 | 766, 774, 771 | 858, 779, 819 | 776, 767, 815 |
| servers' packets | 47, 49, 49 | 36, 36, 37 | 41, 40, 40 | 37, 38, 38 |
| agents, µs | 1,971; 2,353; 2,364 | 2,129; 2,198; 2,064 | 2,168; 2,059; 2,144 | 1,997; 1,887; 2,197 |
| outcome p50, ms | 29, 26, 29 | 27, 31, 28 | 26, 27, 26 | 28, 29, 27 |
| Edits at 4,000/s on 8 clients: servers, µs | 618, 622, 585 | 485, 470, 419 | 502, 500, 478 | |
| of which log servers | 209, 205, 194 | 152, 143, 125 | 166, 162, 160 | |
| generator, µs | 368, 357, 357 | **421, 401,** 345 | 389, 383, 380 | |
| Idle cores | 0.30, 0.32, 0.30 | 0.20, 0.19, 0.19 | | 0.23, 0.21, 0.22 |

| Other measurements, one run each unless stated | Before | After |
| --- | --- | --- |
| Change 1 alone, edits at 3,600/s: servers, µs | 660 | 541 |
| Change 4: an indexer's stack growth, µs for a save | 24 | 6 to 8 |
| Change 6, in the profile of edits: encoding a put, µs | 107 | 75 |
| The same in the campaign, relative to the checker's hash of that put: the skips and the states | 3.3 | 2.4 |
| Bytes of a delta, over 1,500 edits in this repository: zstd; S2; with skips | 255 | 259; 262 |
| The same for a literal of 1,000 bytes of source code: zstd; S2 | 460 | 511 |
| A lone save's median, five runs of both at once, ms | 6.5 to 8.0 | 6.9 to 8.6 |
| The longest save of a burst: no fault; a log server paused for 2 s; killed, ms | | 100; 86; 127 |
| The campaign's 27 nodes at 385 saves/s, cores | 2.62 | 2.28 |

One run of lone saves after the change had a median of 80 ms. It did not repeat; the shared disk is the likely cause.
In a profile of edits, the generator's 32 µs less of encoding were offset by 22 more in the runtime. Its cores were less contended, so its threads spun more, and held appends need timers. I did not separate the two.

### At full size

Three alternating runs on 32 quiet cores, of ce48c43 and 34130a92, which includes the work on cuts and indexers. Each verified.

| | ce48c43 | 34130a92 |
| --- | --- | --- |
| Burst: servers, µs | 1,373 to 1,563 | 1,017 to 1,070: indexers 530, log servers 295, resolvers 100, sequencers 80, aggregators 33 |
| agents, µs | 1,800 to 1,950 | 1,720 to 1,775 |
| outcome p50; p99, ms | 24; 40, 50, 111 | 26; **70, 85, 90** |
| Edits at 28,000/s: servers; generator, µs | 380; 457 | 250; 397 |

**The cause of the higher p99 is not established.** Only the later commit takes a checkpoint in the burst, on the disk that all nodes share. A record that misses a batch at the log servers and at the leader also loses 16 ms.
Change 3 does not seem to be the cause: with and without it, run at once on the 5 shared cores, the p99 was 79, 87 and 129 ms against 83, 95 and 111.

## Tried, and not kept

| Option | Result |
| --- | --- |
| The caller writes a small request itself, when the last response proves the socket's buffer empty ([patch](patches/caller-writes-request.patch)) | generator 411, 400, 408 µs against 405, 407, 410 |
| Growing the stack at the start of a client's read | 64 µs of stack growth against 53: the growth is elsewhere |
| Cuts at least 7 ms apart | 132 cuts a second instead of 187, and 4,507 µs against 4,575, within the noise. The leader's wait replaced it. |
| Deleting the rule that a late acknowledgement halves the window | At twice the capacity, and disturbed by builds, the longest wait was 15.4, 28.3 and 11.1 s against 12.2, 24.4 and 12.6. It stays. |

The rule that an indexer's allowed silence grows with the wait had shown no gain, and is deleted. So are the batch interval's decline with the rate, and its reset by a full batch.

## What stands in the way

- **Servers.** The campaign's 27 nodes take 2.0 cores for rounds and timers, which is 420 µs of a save at 4,800/s. The rest is mostly the indexers' reads and rows.
  An interval of 16 ms should save about 140 µs, for 4 ms more; it was not run.
- **Edits.** At 6,900/s the servers took 308 µs, of which the sequencers and aggregators are 77 and do not grow, and the generator 296. So the generator is the limit: at its 397 µs in the full run, 16 cores carry 40,000/s.
  It hashes each file four times, twice for the checker, and no other function has more than 8%.
- **Agents.** Hashes and compression are 750 µs. The checker's hashes must stay independent of the client's, and files that a small cache lacks are decoded whole.
- **Idle.** The sequencers take 0.10 cores, for 330 wakeups a second each: a tick of 10 ms and Raft's heartbeats of 20 ms, which an election within 200 ms needs.
  Go's monitor thread wakes for each timer too, which is a fifth of the idle cost. Only slower heartbeats in an idle cluster would reach 0.1.

## Edits at rising rates on 32 cores

The servers had 16 cores and no archive, and the generator 16: 128 clients, files of 16 KiB, 6 s at each rate. Three alternating runs on a quiet machine, all verified.

| Offered/s | ce48c43: applied/s | p99, ms | 59792fc7: applied/s | p99, ms |
| --- | --- | --- | --- | --- |
| 28,000 | 27,200 to 27,500 | 57 to 77 | 27,100 to 27,200 | 60 to 71 |
| 32,000 | 30,800 to 31,000 | 74 to 86 | 30,400 to 30,700 | 73 to 209 |
| 36,000 | 33,500 to 34,000 | 176 to 303 | **24,200, 27,200, 33,400** | 795 to 3,500 |
| 40,000 | 31,700 to 33,500 | 1,000 to 1,800 | **23,900** (one run) | 4,100 |

The servers' time for an edit fell from 384 to 244 µs at 28,000/s, and the generator's from 450 to 384. **But the highest rate did not rise, and past it the rate now falls by a quarter.**
The generator is the limit in both: at that cost its 16 cores allow 41,000/s, and the servers use half of theirs. The held appends were the first suspect, but [the cause was contention for mutexes](saturated-client.md), and is fixed.
In three other runs on a noisier machine, with an archive, PostgreSQL 18.6 applied 9,400 to 10,900 edits/s at a p99 under 100 ms, and cutlog reached that p99 in one of them, at 27,100: 2.5 times.
