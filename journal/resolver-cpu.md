# A resolver on two cores

## Problem

On 200 machines, resolvers of 8 cores carried 60,000 saves/s, and resolvers of 2 cores saturated at about 40,000. There the process
took 25 µs for a change and got 0.9 cores. The tunnelled network took the rest, at about 70 µs a packet and 10 ns a byte.
The profile was flat: parsing 16%, receiving and ordering 14%, the history's writes 8%, the rule 7%, encoding blocks 3%, snapshots 3 to 6%.

## The network

| Change | Effect | Cost |
| --- | --- | --- |
| At most three resolvers count for the length of a round | By the formula, 10 resolvers and 120 indexers had rounds of 5.3 ms, and each resolver sent 2,250 feed messages a second. So adding resolvers relieved none. Now it is 15 ms and 800 | the longer round |
| Two merged reports in a round, not four | with 6 aggregators, at most 800 reports a second at a resolver instead of 1,600 | 1.9 ms of mean latency |
| The aggregator encodes and compresses a report once, with S2 | 141 bytes for a change instead of 329, measured on the benchmark's headers in reports of 75 | 0.76 µs for a change at the aggregator |

The first two rows are computed, not measured. Cuts still come from two sequencers: they were 147 messages and 1.5 MB a second.

## The process

`BenchmarkRole -cpu 2 -benchtime 400000x`, which has no sockets. Each row includes those above it. The builds of a column ran at the same time,
on 32 cores at a load average above 60. Most single steps are within the noise of the CPU time; the allocations are exact.

| Build | CPU for a change, µs | Bytes allocated |
| --- | --- | --- |
| Before | 11.8, 11.0, 10.3 | 2,900 |
| Compressed reports | 11.4, 11.4, 10.9 | 3,240 |
| Paths alias the encoded header | 13.5, 11.4, 10.5 | 3,040 |
| No map to find a repeated path | 12.2, 10.6, 10.4 | 2,940 |
| A header is copied only if it is still held at the sweep of each second | 11.9, 10.4, 9.6 | 2,620 |
| A segment is found through its log; the queue of runs is reused | 14.9, 9.8, 9.9 | 2,580 |
| A backlog is resolved serially too on two processors | 11.4, 9.7, 10.0 | 2,580 |
| Rarer, slower snapshots | 8.7, 8.5, 8.3 | 2,080 |

The last row overstates its gain: the run had one snapshot, and now has none. At 60,000 changes a second and 2 million files, one is written
every 30 s instead of 15 s, and its 0.7 s of CPU are spread over more than 5 s. A restart replays up to four times as much.

| Build, in a later series | CPU for a change, µs |
| --- | --- |
| Before | 8.7, 7.1, 9.8 |
| The codec does not copy its `Coder` | 8.8, 7.8, 9.6 |
| A segment holds its first two headers inline | 8.4, 7.8, 8.9 |

Only profiles show those two. For 2.4 million changes, building the feed's rows fell from 2.8 to 2.4 s, and ordering from 2.2 to 1.5 s.

## Not kept

| Option | Result |
| --- | --- |
| Prefetch a change's files as soon as it is parsed | I expected parsing to hide the TLB misses. Parsing and the rule took 9.6 s instead of 9.3 s |
| Huge pages for the whole heap, by `MADV_COLLAPSE` before the timed part | 7.9 and 8.7 µs against 8.4 and 10.2. Go has no option for it, and [a fresh huge page can take milliseconds](save-path.md). A host can enable them for all processes |
| The aggregator computes the digests | not built. 32 more bytes cost 0.3 µs on this network, and the hash that they replace 0.2 µs |
| Reuse the memory of encoded blocks | not built. Readers keep queued blocks, so it needs reference counts or a copy, for at most 3% |
