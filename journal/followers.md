# Followers take one compressed stream from a gateway

## The problem

A follower asked any indexer, which fetched every block from a resolver, decoded it, and encoded the changes again for each follower. On a large cluster 20 followers
chose nearly 20 indexers, and each took 750 bytes a change from a resolver. At 20,000 saves/s on machines of 2 cores, resolvers were 99% busy and followers 13 s behind.

## Where to compress

On those machines a sent byte costs about 10 ns. These figures are for the last 256 KiB of a resolver's history after a short campaign load, as the best of 15 runs on a busy machine.
With 1 MiB the sizes were nearly the same, and S2 took 1.4 ns a byte.

| Codec | Size | Compress, ns a byte | Decompress | Compress and send, calculated |
| --- | --- | --- | --- | --- |
| none | 1 | | | 10 |
| **S2** | 0.472 | 0.88 | 0.12 | 5.6 |
| S2, better | 0.451 | 1.84 | 0.14 | 6.4 |
| MinLZ 1 | 0.475 | 0.79 | 0.11 | 5.5 |
| MinLZ 2 | 0.453 | 1.80 | 0.11 | 6.3 |
| zstd, fastest | 0.443 | 5.83 | 0.43 | 10.3 |

The first plan was to spare the resolver and compress on the gateway. That was wrong: compressing costs the resolver less than sending the saved bytes.
Recompressing with zstd on the gateway would save only 6%, because hashes do not compress. MinLZ equals S2, which content already uses.

## Decisions

- **The gateway decodes each page once,** for all followers, to find deferred winners and to apply filters. If each follower asked for winners itself, those lookups would grow with the followers.
  Decoding happens in the first follower's call, so it overlaps the next fetch.
- **A follow is not hedged during its 250 ms wait.** Before, it was hedged after 80 ms, and each hedge made one more node start a stream.
- **The fallback is one indexer, the same for all clients.** A gateway that merely lags refuses only in favor of another gateway.
- **Each page comes from any resolver,** which spreads a few streams evenly. If its blocks end elsewhere than the last page's, the resolver clips the first.
- **A follower behind the window still gets compressed pages,** two at a time for each node. Listing the history at an indexer would have brought back the old cost under overload.

## Results

One machine of 32 cores, with 3 resolvers, 8 indexers and 2 gateways; 5 s of 20,000 saves/s of three files each. There were three alternating runs of each version, and one without followers.
Other work kept the load average near 80. CPU per save fell as that load enlarged the batches, so only the bytes compare well.

| For each change | No followers | 20 followers, before | 20 followers, after |
| --- | --- | --- | --- |
| Resolvers send, bytes | 757 | 3,630 to 3,690 | 1,190 to 1,210 |
| Indexers send | 62 | 6,470 to 6,650 | 69 to 76 |
| Gateways send | 1 | 1 | 3,290 to 3,660 |
| Resolvers' CPU, µs | 70 | 62 to 102 | 50 to 57 |
| Indexers' CPU | 102 | 141 to 179 | 73 to 83 |
| Gateways' CPU | 1.8 | 1.6 to 1.8 | 11 to 13 |
| One follower's CPU | | 3.3 to 3.7 | 5.4 to 5.9 |

A follower pays more, because it now decompresses and verifies the hashes. In these runs all 20 shared one process, which the busy machine starved, and their p99 delay got worse: 1.1 to 2.6 s against 0.07 to 0.46 s.
In five processes with their own scheduler shares, at 60,000 offered saves/s, it was 0.43, 0.64 and 3.4 s, against 0.72 and 2.6 s before. In the worst run of each version the outcomes' own p99 was 6 s.
One machine does not have the network cost that this change removes.

## One stream for the cluster

Three runs on about 200 machines, with a burst of 60,000 changes/s, 4 gateways and 20 followers, revised three of those decisions.

| Observation | Cause | Change |
| --- | --- | --- |
| Resolvers of 2 cores were the only bottleneck. With 8 cores they sent followers 80 pages a second, of 767 KB. | Each gateway had its own stream. | The others read the first gateway's window. Its stream comes from a resolver that feeds no indexer. |
| With all resolvers late, one indexer sent followers 37 MB/s, and took a fifth stream. | A gateway refused after 1 s of lag, and then ranked below the fallback. A hedge could reach the fallback too. | A fallback needs an outage of all gateways. A ping tells silence from lateness. The scan for winners has the same rule. |
| Indexers sent 85 `ReadBlocks` a second, for 29 results. | By reading the code: they started at the feed's *preferred* resolver, which the feed may have left because it lagged. | The feed's actual source is the first or second choice. |
| With fast resolvers the followers' p99 was 1.3 and 2.0 s, and their median 0.17 s. | See below. | Followers move to a gateway with less load. |

In the worse run the p99 grew steadily, from 0.4 to 3.0 s, so a few followers lacked throughput. A gateway with four followers sent one page in each response, which rules out the round trip and the followers' decoding.
The one with seven sent 102 MB/s where they needed 106. At 10 ns a byte that is one core, so the network of that machine is the likely limit. That is an inference from the counters, without a profile.

Options for an even load, of which only the last was built:

- A random gateway for each page is even on average, but the first gateway relays as well, and one paused gateway would delay every follower.
- A chain of gateways spreads the relaying, but adds a transfer's delay for each gateway.
- Refusing followers when a gateway lags sends them all to the first gateway just when that is saturated.
- **Each gateway reports how often it sends a page,** relays included, and a follower compares two. It moves before anything saturates.

The first version took every page from the history resolver. One that lags but still advances responds at once, so no hedge would ever leave it. Hence one page in 16 samples any resolver.

On one heavily overloaded machine with 4 gateways and 20 followers, the gateways sent 21.5 `FollowBlocks` and 62 `RelayBlocks` a second, and no indexer served a follower. Its delays mean nothing.

## What remains

A first gateway that is slow, but neither silent nor cut off, delays all followers. Its pause delays them by about 0.7 s, by calculation.

## Larger responses and columns, in d47d5f4

**Neither is in the product:** a response still ends at 1 MiB, and pages still use S2. Written and measured in d47d5f4, which was never released, and left out of [the port](archive-port.md). Commits c2b3ff8 and 6a5e9c6 are not in the history.
The model is that of [a build on 42 groups](read-path.md#read-ahead), and the machines are those of [runs 22 to 28](burst.md#further-runs-in-d47d5f4).

### Beside a build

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

### Columns, built and removed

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
