# CPU and bytes on the agents' machines

**An HTTP agent of the generator costs 23 to 29% less, and a proxy 4 to 7% less. A Go agent costs as much as before.** Large files are 6% smaller.

Figures are from 4 cores of a shared machine, with files in memory. Equal runs differ by 5 to 15%. "Before" is 9f3dbb30, and "after" is that commit with only these changes.
The generator, with its proxy, had one core, and the servers three. Both versions ran alternately against one cluster, and every run verified.

## Result

| µs for a save | Before | After |
| --- | --- | --- |
| Campaign through a proxy, 330/s: the proxy | 1,495; 1,562; 1,656 | 1,388; 1,490; 1,503 |
| the generator's HTTP agents | 1,260; 1,342; 1,430 | 914; 978; 988 |
| Both in an earlier series, with the default level for all files: the proxy | 1,505; 1,438; 1,486 | 1,396; 1,450; 1,406 |
| the agents | 1,252; 1,136; 1,232 | 914; 953; 927 |
| p99 in the first series, ms | 158; 205; 1,393 | 91; 118; 98 |
| Campaign with Go agents, 550/s | 1,239; 1,308; 1,237 | 1,194; 1,192; 1,304 |
| The same with only the product's changes, in that series | | **1,307; 1,339; 1,354** |
| and in a second series, in a rotated order | 1,340; 1,288; 1,265 | 1,174; 1,279; 1,318 |
| An edit of 16 KiB, 2,600/s | 285; 307; 293 | 294; 307; 304 |

## Changes

The gains of single changes are from profiles, one run each, unless stated. They are too small for a process's total on this machine.

| Where | Change | Gain |
| --- | --- | --- |
| proxy, gateway | Content is unquoted in blocks of 64 bytes, with one mask of the block's escapes. | 0.81 to 1.15 GB/s on 2.6 MB of Go source; about 65 µs |
| proxy, gateway | A read serves the cache's own bytes. | one copy and allocation of each file; not separable |
| proxy | Socket calls do not wake the runtime's monitor thread, and a response's header leaves with its body. | `futex` and sleeps 63 to 11 µs, at this low load |
| rebase | A diff's frontiers grow with its cost. They were 32 KiB for each split. | that was a sixth of a merge; not measured again |
| generator | A table encodes the same JSON bytes, without a branch. | 499 to 172 µs |
| generator | An HTTP agent's goroutine does its own I/O, on the same 16 connections. | about 100 µs |
| generator | Goroutines of edits grow their stacks once. | 35 to 7 µs; over HTTP 56 to 16 |
| generator | An HTTP follower parses lines on several goroutines. | not measured; see below |

The generator sends the same requests, and hashes the same bytes, as before.

## Bytes

On 100 servers a KB cost the servers' machines about 11 µs, and a read had 15 KB.

| zstd level: bytes, and µs to encode with warm tables | fastest | default | better |
| --- | --- | --- | --- |
| 12 KB of Go source | 4,106; 75 | 3,881; 102 | 3,804; 207 |
| 55 KB | 16,889; 356 | 15,822; 389 | 15,336; 734 |
| 250 KB | 71,776; 1,417 | 66,625; 1,836 | 63,890; 3,755 |

I first used the default level for all files. In an agent its tables are cold, so zstd took 88 µs of a save instead of 41, and the process was 4% slower in three of three pairs.
**Now only files from 64 KiB on get it** (58 µs against 53). An import's CPU rose from 3.8 to 4.8 s with the first version, in one run, and was not measured with the second.

A campaign record's content is 44% deltas, 42% small files with over a third of new text, and 11% new files. As deltas the second kind would be 30% smaller,
but each read of them would have both the base and the delta. By calculation that gains 10 µs at the servers, so the threshold stays. zstd for deltas would save 5% of theirs.

A Go agent's record grew from 3.1 to 4.3 KB in the overload on 100 servers, while its reads for a save grew from 2.3 to 3.7. So lost bases are not needed to explain it: saves of many files lose more often, and are redone.

### A proxy lost its bases

In the same overload a read had 14.6 KB through proxies and 7.8 KB without. The generator lets each Go agent retain 256 MiB, as a process would, but a proxy had that for 83 agents.
My explanation is that reads after a conflict found no base. **A proxy now retains 768 MiB.**
Here 80 agents edited files of 300 KB at 250/s, while the resolvers were paused for 3 s of every 3.7:

| Two runs each | Before | After |
| --- | --- | --- |
| KB for a read | 33.7; 40.6 | 31.4; 30.0 |
| KB for a record | 9.9; 10.8 | 9.9; 8.3 |

That is less than the cluster's factor of two, and the cluster was not measured again. A proxy whose agents read and never save now also holds 512 MiB more.
When the proxy's own CPU was the limit, with 200 agents, the change made no difference: its scheduler keeps that backlog before the reads.

### Followers

HTTP followers fell 68 s behind in the burst. A line cost the generator's follower 28 µs on one goroutine, which allows 36,000 changes/s.
My first guess was that this was their whole limit, but their processes used less CPU in the burst than before it, and the indexers' history listings rose from 11 to 50 MB/s.
So they had left the proxy's window of 64 MiB, which holds half a second of the burst, and then listed the history from saturated indexers, at about 10,000 changes/s.

Parallel parsing removes only the trigger, and was not measured at that rate. **A follower that stalls for half a second in the burst still falls back to the indexers.**
The proxy encodes a line in 9 µs, once for all followers, also on one goroutine.

## Interfaces

One run each, after the changes, with all processes on the 4 cores and 20,000 files of 13 KB.

| Interface | Result | Its limit |
| --- | --- | --- |
| HTTP save at 300/s | 2.2 ms in the gateway, 1.6 in the agent | wakeups at this rate |
| Python edit | 1.3 to 1.9 ms | `http.client` ([a patch gains 12%](local-proxy.md#the-python-client)) |
| `cat`; `put` | 19.6; 26.6 ms | `--help` takes 11.6 |
| `checkout` | 0.94 s | `cp -r` takes 0.62 |
| `archive`; over HTTP | 0.37; 0.58 s | 43 µs of the gateway for a file: decoding 35%, SHA-256 15%, AES 10%, the kernel 15% |
| `import` | 2.3 s | |

None has a cheap fix. A build of 50,000 files a second needs over two cores of gateways, so such builds belong on proxies.

## Not kept, or not built

| Option | Result |
| --- | --- |
| Unquoting with a table-driven automaton, without branches | 0.87 GB/s, as before |
| One array copy of 64 bytes for each run | Go calls `memmove`, and spills its registers: 0.88 GB/s. Four copies of 16 bytes are inlined. |
| Caching a put as its base and its delta, instead of a copy | Not built: at most 25 µs. |
| A fixed Huffman table for deltas | Not built: at most 40 µs of a campaign save and 14 of an edit, for a new stored form. |
| Resuming the generator's hash of a put after the prefix that it has read | Not built: 25 µs, and the checker would then share the client's method. |

## What stands in the way

Of a Go agent's 1,250 µs, SHA-256 is 325, of which 190 are the checker's. Compression is 220, the kernel's sockets and wakeups 190, and allocation and copies 130. The rest has no function above 1%.
An edit of 16 KiB has the same shape: the kernel 83, compression 49, SHA-256 43. It takes 150 to 180 µs in a saturated process, whose messages share system calls, and 300 below that.
So five times PostgreSQL's rate needs fewer messages, and no change to content will reach it.
