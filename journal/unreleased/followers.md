# Additions to [followers.md](../followers.md)

**Not in the product.** Commit d47d5f4 has the code that this entry describes; the other commits that it names may not be in the history.

## Beside a build

On 200 servers the p99 in a burst was 1.2 s, and on 100 servers at half the rate 158 ms. Four followers shared each machine with a build, whose pages fill that machine's link.
A follower has one request in flight, and a response ended at 1 MiB, so at 15 MB/s it fell behind once its round trip exceeded 100 ms.

In the model of a build, with four such followers on a link of 150 MB/s and responses of 4 ms:

| Scan | Response ends at | Follower's p50, p99, ms | Build, ms |
| --- | --- | --- | --- |
| 4 cursors, no queue | 1 MiB | 150, 425 | 3,082 |
| 4 cursors, no queue | 4 MiB | 110, 296 | 3,057 |
| 3 cursors, queues | 1 MiB | 250, 1,120 | 2,497 |
| 3 cursors, queues | 4 MiB | 196, 516 | 3,054 |
| 2 cursors, queues | 1 MiB | 212, 928 | 2,732 |
| **2 cursors, queues** | **4 MiB** | 172, 419 | 3,112 |

The first row does not reach 1.2 s, so the model confirms the mechanism, but not that it was the whole cause. The scan's queues keep the link full, which takes back what the larger response gains.
On machines of their own, followers have a p99 of 606 ms in the burst.

## Columns, built and removed

Hashes are about 110 bytes of a change, and do not compress. Among them, zstd's Huffman codes gain nothing, which is why it had saved only 6%. In c2b3ff8 a page had six columns, each one zstd frame.
It also omitted the bounds of all blocks but one, log IDs, modes and directory events.

| For each change | S2 over stored blocks | Columns |
| --- | --- | --- |
| Bytes that a follower received, over 200,000 changes of a campaign load | 219 | 173 |
| Bytes in a page of 3,000 changes, with names rewritten as for 4,000 agents and 2 million files | 207 | 162 |
| The follower's CPU, µs, in three runs | 5.5 to 6.5 | 6.0 to 6.3 |
| The resolvers' CPU for those runs, idle time included, µs | 4.8 | 9.8 |

The load average was 200 to 480, so the CPU times are inflated. The resolvers' figure precedes a preallocated buffer. **The history resolver pays about 5 µs, once, for 46 bytes less on each of 24 streams,** which is 22 µs at both ends of the tunnel.
It also took about 90 lines. Nine columns gave 3 to 5 bytes less. Converting on the first gateway would spare the resolver, but needs two formats.
The follower's decoding is flat: allocation and marking take 31%, and SHA-256 10%. Strings that alias the page would save some, but a retained path would then retain the page.

**On 2-core machines that trade lost.** The encoding was 26% of the history resolver's profile, its machine was 89% busy in the bursts, and it fell up to 28 s behind. The followers' p99 was 3.9 s,
with gateways only 37% busy. The cost had moved to the one node that cannot share it, so 6a5e9c6 returned to S2.

With 20 followers and 4 relays on 5 gateways, the moves already leave each with four or five streams.
