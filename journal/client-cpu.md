# The Go client's CPU, and a build's round trips

In the campaign's burst on 126 indexers, a worker of 8 cores ran 83 agents at 1,250 saves/s. It took 4.1 cores and 4.8 GB, and its scheduler's delay had a p99 of 28 ms.
Builds took 3.8 s at the median, with about 21 sequential pages from each of 63 groups.

The figures below are from 48 indexers on loopback with TLS and 50,000 files. Other jobs kept the machine's load average at 80 to 350 on 32 cores, so a worker got
under 2 cores and could not reach 1,250 saves/s. Its latencies and scheduler delay say nothing about these changes.

## Where a save's time goes

At 500 saves/s from 33 agents, after the changes to content, a save took 3,070 µs and allocated 735 KB. No cost dominates.

| Part | Share of the CPU |
| --- | --- |
| SHA-256 of each file, four times. The generator's two are what verifies the client, and stay. | 17% |
| zstd decoding; encoding | 11%; 6% |
| Allocation; copies; background marking | 10%; 7%; 5% |
| System calls | 9% |
| Dials. With 83 agents in their first 14 s they took 11 to 20%, a fifth of it ML-KEM, which stays. | 4% |

Of 771 MB live, content was 251, frame buffers 172 and TLS buffers 55, for about 1,600 connections. Those buffers have no pointers, so they cost memory and no marking.

## Content

µs for one of 1,500 edited files (mean 56 KB; an aged chain has 8 parts). Each figure is the mean of each file's fastest of 20 repeats, in three rounds that ran all four versions at once.
Medians of process time varied by a factor of two, and showed nothing.

| Step | Whole file | Aged chain | Encoding a delta |
| --- | --- | --- | --- |
| Before | 114, 114, 107 | 190, 193, 184 | 37, 51, 55 |
| A piece table, so that a chain copies the file once | 133, 111, 107 | 181, 179, 172 | 37, 50, 44 |
| Pooled buffers with spare capacity, which zstd's faster copy loop needs | 101, 129, 98 | 157, 186, 149 | 36, 51, 35 |
| A dense index of only the base's range between the common prefix and suffix | 99, 123, 98 | 152, 163, 154 | 32, 39, 46 |

I expected most from the piece table, and it gave 6%. The last step's time is within the noise, but a mean delta fell from 518 to 485 bytes.
The whole process showed no clear gain: 4,380 µs a save before and 4,480 after, at 300 saves/s, while another change made it dial a third more.
Leaving short instructions uncompressed was not tried: it would move cost to the servers, which are the bottleneck.

## The generator's collections

At 735 KB a save, a worker in the burst must collect about every 2 s, and each collection scans a stack for each connection.
The workers of a campaign now have a ballast of 64 KiB times their peak rate times their agents, up to 1 GiB a processor.
At 300 saves/s it cut marking and assists from 3.4% to 2.6% of the CPU, and the collections in 8 s from 2 to 1, in one run each.
That collections cause the scheduler's delay is a guess, which this machine could not test. A real agent has its own process and no ballast.

## Round trips of a scan

| Option | Result |
| --- | --- |
| More pages ahead of the consumer | Not built: a page needs the last path of the one before, so a slow group still takes 21 round trips. |
| Larger pages | Not built: point reads would wait longer behind one, and a page ends after 3 ms anyway. |
| **Four cursors for each group, over disjoint slots** | With 64 stub groups, of which one responds in 100 ms: 0.74 s three times, against 2.23, 2.17 and 2.18 s, for 7% more requests. |

The split follows the first page, so a small listing still costs one request to each group.
With real indexers and too little CPU, builds of 25,000 files had medians of 5.77, 1.80 and 2.62 s, against 5.96, 1.88 and 2.85 s for the old client beside it; that includes the changes to content.
The process took 0.67 to 1 GB instead of 0.60 to 0.66. An indexer's bulk slots still bound the pages that run at once; the effect on its point reads was not measured.
