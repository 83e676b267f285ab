# The call layer and the read tier on one machine

The first timing of both, against 1a5332c and the campaign baseline 9d31af4. [earlier-figures/one-machine.md](earlier-figures/one-machine.md) has the commands and the final figures, and
[performance-1a5332c.md](performance-1a5332c.md) the earlier ones. Each series ran on a new virtual machine, and every run that completed verified. Most figures are single runs.

## The burst had regressed fifty times

| Build | p99 at 20,000/s, ms | In the burst | Generator, µs a save |
| --- | --- | --- | --- |
| 1a5332c | 6.0, 6.5, 6.3 | 22, 13, 10 | 105, 101, 97 |
| 2054e38 | 14.5, 9.3, 10.2 | 1,327, 860, 266; 918, 1,196 | 168, 154, 152; 146, 153 |
| names in buckets, and useless deltas abandoned early | 9.2 | 24, 22 | 131, 126 |

I suspected the indexers' new disk writes. But flushes and cuts took under 2 ms; the queue was in the client. Files from 1 KiB are now cached as delta bases, and each save added three
names to one locked LRU list while the client held its own mutex. That lock was 56% of the mutex profile. The second change took `encodeDelta` from 18% to 13% of the generator.
The two were timed together, and with the changes to flushes below. The remaining gap to 1a5332c was not isolated.

## Reads waited for flushes

The campaign at 20,000/s gave 2,800 outcomes/s. The pulls cannot keep up with the preload, so most first reads fetch from the logs. Each then stored what it had fetched, and
polled for memory every millisecond: 28% of an indexer's CPU, with 30% more in the scheduler. Now a read discards the content while flushes are behind, and up to eight slots are flushed at once.
Together that gave 5,300/s, and took an indexer's peak memory from 3.1 to 1.8 GB, although that run had two lighter ones before it.

The limit is now the generator: 14.5 of its 16 cores at 6,500 saves/s, with 1.8 cores stolen. A save reads and writes about 110 KB. In an agents' process, reads are 39% (zstd 17%),
encoding 21%, and SHA-256 14% across both. 20,000/s would need over 40 cores. An indexer spends 28% on builds, half of that in opening a cursor on every layer of 128 slots for each page.

## Edits

| Build | Offered/s | Applied/s | p99, ms | Server µs | Generator µs | Cores stolen |
| --- | --- | --- | --- | --- | --- | --- |
| 9d31af4 | 16,000 | 12,988 | 2,327 | 618 | 847 | 5.8 |
| 2054e38 | 20,000 | 19,790 | 53 | 564 | 530 | 0 |
| 2054e38 | 60,000 | 7,550 | 8,782 | 1,210 | 1,347 | 0.1 |
| the changes above | 20,000 | 19,755 | 39 | 576 | 512 | 0.1 |
| | 30,000 | 29,131 | 55 | 405 | 439 | 0.6 |
| and [timer slack](light-load.md#timer-slack) | 30,000, for 30 s | 29,295 | 52 | 373 | 447 | 0.4 |
| | 35,000 | 33,545 | 82 | 302 | 380 | 1.1 |
| | 40,000 | 22,756 | 3,703 | 352 | 483 | 3.1 |

At 30,000/s indexers use 5.5 cores and log servers 4.1. With 128 clients few messages share a packet. System calls are 24% of an indexer and 20% of the generator,
whose other large parts are decoding (17%) and encoding (18%). An indexer spends 28% in the slot store, and 5% growing the stacks of new goroutines. PostgreSQL was not run again.

## Overload

Two clusters ran at once on separate cores, with 1.2 cores stolen; the peak was measured in runs of 8 s beside a lighter job. Outcomes a second, in hundreds, for each 5 s:

| Offered | Outcomes |
| --- | --- |
| 5,000/s | 7, 13, 15, 13, 12, 11, 11, 11, 10, 10, 9, 8 |
| 25,000/s | 9, 6, 9, 11, 10, 10, 10, 9, 9, 8, 8, 7 |

There is no collapse and no election, but goodput decays, and the queue is in the reads. About two new connections for each agent suggest hedges to a second node. This was not profiled.
The first 8 s after the preload did not hold even 1,000/s. The overload, vanishing-agent and campaign runs, and the edits from 35,000/s, had a batch interval of 10 ms instead of 8.
The vanishing agents were one process with `--agents 500000 --rate 50000`, killed after 15 s of load, so about three quarters of them had been offered a save.

## What did not pay

**The shared Huffman table** is deleted. The whole Huffman code had one sample in 835 of two profiles of campaign agents, because edits are deltas. It also made stored bytes depend on a pooled encoder's past.
Whole files of 4 KiB pay for that: the generator's time in the burst rose from 126–131 to 139–148 µs, across other changes too.

**CPU prefetching**, alternating with a build in which it does nothing; server µs a save:

| Load | With | Without |
| --- | --- | --- |
| campaign, 1,000 agents, 30,000 files, 3,000/s | 1,594, 1,292, 1,441 | 1,480, 1,370, 1,498 |
| basic, 20,000/s | 291, 294, 292 | 291, 300, 287 |

It is deleted from the client, log server, aggregator and sequencer, after the final runs; it had gained 4% at 160,000/s. The resolver keeps it for its target of 600,000/s, at which it was not compared.

## Still worse than 1a5332c

| Case | 1a5332c | Now |
| --- | --- | --- |
| Others' p99 beside a change of 100,000 files | 12 to 15 ms | 73, 96 ms |
| One build of 50,000 files | 0.18 s | 0.67 s |
| p99 at 20,000/s | 6 to 7 ms | 9 to 10 ms |

A paused gateway cost 384 ms at 2054e38, and 555 ms with the timer slack and without the shared table, one run each. The series that was to compare them lost 6 to 12 cores
to the host: both builds were seconds behind before the fault, two runs timed out, and the burst had a p99 of 508 and 260 ms. So that difference is unexplained.
