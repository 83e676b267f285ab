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
