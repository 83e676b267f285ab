# The gateway's memory, admission and followers

## Problem

Each stream had its own pages, its own copy of a large file and its own encoding of a history line. The two budgets that existed were held while a client paused, so one
chunked upload (charged 400 MiB) or ten downloads made others fail.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
| --- | --- |
| One budget that requests wait for | Paused clients hold it, which is the defect. |
| Disconnect paused clients under pressure | A client may pause for 2 minutes. |
| Revoke memory and fetch again | A file is verified whole, so 50 slow readers of 100 MiB would each fetch it for every few MiB. An upload cannot be fetched again. |
| Spool whole responses | A stalled archive would write the whole tree to disk. |
| Spool the current element, and resume from a cursor | [Chosen](../docs/internals/gateway.md#memory). |

A history page had no useful bound, since one change may have 100,000 files. Pages now omit large changes, as tree pages omit large files. `/v1/history/N/files/PATH`
fetched the whole change to find one put; it now asks the slot. The kernel may hold 4 MiB for each stalled client, which `TCP_NOTSENT_LOWAT` bounds.

## Peak resident memory

`BenchmarkPeakMemory`, MiB, one run each. Afterwards each node was limited to 4 GiB (`RLIMIT_DATA`), and every client succeeded. The indexers include the resolvers.

| Paused clients | Gateway at 1a5332c | After | Indexer at 1a5332c | After |
| --- | --- | --- | --- | --- |
| 50 archives of a 100 MiB file | 13,558 | 350 | 34 | 463 |
| 10 downloads of it, and one more | 2,039; 429 | 339 | 33 | 461 |
| 24 downloads of distinct such files | 2,040; 429 | 836 | 34 | 758 |
| 1,000 downloads of 4 MiB | 4,619 | 150 | 49 | 55 |
| 1,000 archives of 64 files of 1 MiB | 2,470 | 1,148 | 66 | 526 |
| 100 archives of 100,000 paths | not measured | 703 | | 164 |
| 900 listings and diffs of 100,000 files | 885, for the first 300 | 766 | 1,036 | 520 |
| 200 followers, a change of 100,000 files | 7,049; streams failed | 196 | 3,037 | 375 |
| 300 readers of that change | 4,959; 503 | 185 | 2,937 | 814 |
| 2,000 stalled followers | 4,492; streams failed | 1,392 | 812 | 703 |
| a chunked upload of 16 MiB, and one more | 184; 503 | 294 | 33 | 87 |
| 16 uploads of 100 MiB | 848; 503 | 1,358 | 34 | 37 |
| 2,000 uploads of 512 KiB | 794; 503 | 1,457 | 34 | 654 |
| 4 uploads of 256 MiB, not paused | 2,349 | 1,934; 1,813 without the copy of the base64 text | 33 | 36 |

## Followers

Cores of the gateway with 100 followers at 5,000 saves/s, TLS, three runs each, side by side on an oversubscribed machine.

| Version | Prefixes that match nothing | No filter |
| --- | --- | --- |
| 1a5332c | 0.32, 0.54, 0.72 | 0.34, 0.46, 0.93 |
| the indexers' fan-out only | 0.10, 0.10, 0.11 | 0.44, 0.58, 0.70 |
| one upstream, every page at once (an earlier series) | 0.23, 0.24, 0.30 | 1.01, 1.10; a third run did not reach the rate |
| one upstream, 0.2 ms between pages for each follower | 0.08, 0.10, 0.10 | 0.30, 0.51, 0.66 |

I expected the shared encoding to be the gain, but the hub alone was worse: it receives a page every few milliseconds, and each costs a write for every follower.
Pacing repaired that. Without a filter, the indexers fell from 0.70–1.23 cores at 1a5332c, and 0.48–0.62 with their own fan-out, to 0.37–0.49.

## Overload

The campaign load over HTTP and TLS, 200 agents, a gateway with one processor, whose capacity was about 300 saves/s. Outcomes in 13 s, single runs, on the same machine.

| Offered saves/s | 300 | 600 | 3,000 |
| --- | --- | --- | --- |
| no admission | 3,136 | 1,962 | 1,746 |
| requests by class | 3,687 | 2,546 | 16 |
| and handshakes in the lowest class | | 3,880 | 1,292 |

Admission alone caused a collapse: a queued request occupies its connection, the client opens another, and handshakes, which did not queue, took 55% of the processor.
With them last, goodput holds at twice the capacity. **At ten times it does not.** A run of 60 s gave 46 saves/s, although over 2,000 threads then competed for the machine's 32 cores.
The agents opened 22,000 connections, beyond the gateway's limit of about 8,700, and the gateway reached the collector's limit of 1.75 GiB. A save that waits in its client for a
connection is beyond the gateway's priorities. Not tried: HTTP/2, and a cap on each agent's connections.
