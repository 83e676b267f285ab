# Timing constants and adaptive controllers

## Problem

At 85212ec the save and read paths had 182 named durations and 14 adaptive controllers, and their reactions to lateness [cut the rate of a burst to a third](feed-failover.md).
The goal was at most half the durations, and few controllers. **Both are missed: 134 named durations and 14 controllers remain.**

## Counts

A `go/types` program counted the production code at 85212ec and at 3520e81. *Named* are the declared constants of type `time.Duration`. *Unnamed* are the occurrences of other constant
durations, such as `round.Lease / 4` or `20 * time.Millisecond`; some are only units.

| Package below `internal` | Named, before | Now | Unnamed, before | Now | Lines, before | Now |
| --- | --- | --- | --- | --- | --- | --- |
| `access/writer` | 33 | 14 | 4 | 4 | 1,993 | 2,215 |
| `access/save`, with `coordinator` | 20 | 9 | 2 | 3 | 2,278 | 2,329 |
| the rest of `access` | 4 | 4 | 2 | 2 | 1,275 | 1,375 |
| `rpc/transport` | 31 | 31 | 5 | 7 | 3,102 | 3,554 |
| the rest of `rpc` | 7 | 6 | 3 | 3 | 2,243 | 2,672 |
| `server/logserver/replica` | 11 | 8 | 5 | 4 | 2,158 | 2,720 |
| `server/aggregator` | 5 | 0 | 0 | 2 | 250 | 366 |
| `server/sequencer/sequencing/pacing.go` | 1 | 1 | 0 | 0 | 109 | 135 |
| `model/round` | 0 | 7 | 0 | 2 | 0 | 88 |
| `server/resolver/ordering` | 15 | 5 | 0 | 8 | 1,132 | 1,486 |
| the rest of `server/resolver`, with `protocol/block`, which left it | 13 | 11 | 1 | 3 | 3,701 | 4,271 |
| `server/indexer/feed` | 11 | 14 | 0 | 1 | 786 | 1,125 |
| the rest of `server/indexer` | 31 | 21 | 3 | 3 | 6,559 | 7,169 |
| `server/follow` | 0 | 3 | 0 | 0 | 0 | 609 |
| **Total** | **182** | **134** | **25** | **42** | **25,586** | **30,114** |

The named ones fell by 26%, but some became fractions of a shared constant, and `protocol` gained two. Named and unnamed together fell by 15%, and the lines grew by 18%.
The writer, the coordinator and ordering lost the most, because [mechanisms were deleted](late-is-not-dead.md) or [derived from one round](rounds.md).

A last pass, which could change no behaviour, removed five: eight constants named three timeouts. Constants that only have equal values stay apart, because tuning one would change the others.

## Controllers

A controller is state that follows observed delays, rates, sizes or failures, and sets a timeout, window, interval or choice of node. The backoff of one retry loop and a fixed rate limit are not counted.
This count is by reading. The pacers of the writer and of calls are gone, and the last two rows are new. Seven of the 14 have no measurement.

| Controller | Package | Measurement |
| --- | --- | --- |
| Window on records without an outcome | `writer` | At ten times the capacity, 739 requests wait at the servers, and 225,876 without it, [in virtual time](late-is-not-dead.md). |
| Peak delay of outcomes | `writer` | 100 late outcomes cause 6 queries, and 400 without it, also in virtual time. |
| Peak delay of acknowledgements | `writer` | none |
| Latency of each kind of call | `retry` | With the budget, [9 to 32% more goodput](call-layer.md#a-burst) in a burst, under an earlier hedge formula. |
| Budget of retries and hedges | `retry` | only that joint one |
| Last latency of each node | `transport` | none |
| Batch interval under a light load | `replica` | [1.5 to 2.0 cores instead of 2.8 to 3.5](light-load.md) at 500 saves/s, for about 7 ms more at the p99. |
| Timeout of pulls | `replica` | none |
| Timeout of header fetches, and the delay before one | `ordering` | Without the delay, [243 outcomes/s at a capacity of 279](simulated-capacity.md), simulated. |
| Recent size of cuts | `ordering` | none |
| Size of content batches | `puller` | none |
| Timeout for a gap in the feed | `feed` | none |
| Usual stall of a feed's source | `feed` | With reads of 3 s everywhere, [only the first is repeated](feed-failover.md#a-source-whose-reads-hang), simulated. |
| Load of a gateway's followers | `follow` | none by itself. [Its cause](followers.md#one-stream-for-the-cluster) was measured: one gateway sent 102 MB/s where 106 were needed. |

## Backoff

`platform/backoff` and `rpc/retry` hold the two shared formulas. Pulls, header fetches, the feed's gaps and slot copies still double a stored value in one line each.
`backoff.ComputeDelay` grows by a quarter instead, so using it there would change their timing.

## A second pass, in d47d5f4

**Not in the product.** Written and measured in d47d5f4, which was never released; "now" below means that commit. [The port](archive-port.md) left out its merged timeouts.
Its measurements of the controllers apply to the product too, except those of the hedge. [Two controllers](resolver-replay.md#controllers) were deleted later.

The goals were at most half the durations, few controllers, and less code. **91 named durations remain, which meets the first. 13 controllers remain, and the code grew by 17%: both are misses.**

### Counts

A `go/types` program counted the production code at 85212ec, and after the merges in [the writer](late-is-not-dead.md#fewer-timeouts), [the transport](call-layer.md#merged-timeouts-in-d47d5f4) and [the feed](feed-failover.md#one-rule).

| Package below `internal` | Named, before | Now | Unnamed, before | Now |
| --- | --- | --- | --- | --- |
| `access/writer` | 33 | 9 | 4 | 3 |
| `access/save`, with `coordinator` | 20 | 6 | 2 | 3 |
| the rest of `access` | 4 | 4 | 2 | 2 |
| `rpc/transport` | 31 | 16 | 5 | 7 |
| the rest of `rpc` | 7 | 4 | 3 | 2 |
| `server/logserver/replica` | 11 | 6 | 5 | 4 |
| `server/aggregator` | 5 | 0 | 0 | 2 |
| `server/sequencer/sequencing/pacing.go` | 1 | 1 | 0 | 0 |
| `model/round` | 0 | 7 | 0 | 2 |
| `server/resolver/ordering` | 15 | 5 | 0 | 8 |
| the rest of `server/resolver`, with `protocol/block`, which left it | 13 | 11 | 1 | 3 |
| `server/indexer/feed` | 11 | 7 | 0 | 1 |
| the rest of `server/indexer` | 31 | 12 | 3 | 3 |
| `server/follow` | 0 | 3 | 0 | 0 |
| **Total** | **182** | **91** | **25** | **40** |

The named ones fell by half, but some became fractions of a shared constant, and `protocol` gained two. Named and unnamed together fell by only 37%.
These packages grew from 25,586 to 29,865 lines. A first count, at 3520e81, had 134 named durations.
The writer, the coordinator and ordering lost the most, because mechanisms were deleted or derived from one round.

A pass that could change no behaviour removed only five: eight constants named three timeouts. The later merges changed values, so each needed its own runs.

### Controllers

Three of the 13 have no measurement here.

| Controller | Package | Measurement |
| --- | --- | --- |
| Window on records without an outcome | `writer` | At ten times the capacity, 739 requests wait at the servers, and 225,876 without it, in virtual time. |
| Peak delay of outcomes | `writer` | 100 late outcomes cause 6 queries, and 400 without it, also in virtual time. |
| Peak delay of acknowledgements | `writer` | 2 to 19 rolls instead of 28 to 54, simulated. |
| Latency of each kind of call | `retry` | With the budget, 9 to 32% more goodput in a burst, under an earlier hedge formula. |
| Budget of retries and hedges | `retry` | That joint one, and mock nodes. |
| Last latency of each node | `transport` | With one slow group, a median of 88 ms instead of 980, in a model. |
| Batch interval under a light load | `replica` | 1.5 to 2.0 cores instead of 2.8 to 3.5 at 500 saves/s, for about 7 ms more at the p99. |
| Timeout of pulls | `replica` | 23 slow responses instead of 41, in virtual time. |
| Timeout of header fetches, and the delay before one | `ordering` | Without the delay, 243 outcomes/s at a capacity of 279, simulated. |
| Recent size of cuts | `ordering` | none |
| Size of content batches | `puller` | none |
| Usual stall of a feed's source | `feed` | With reads of 3 s everywhere, only the first is repeated, simulated. |
| Load of a gateway's followers | `follow` | none by itself. Its cause was measured: one gateway sent 102 MB/s where 106 were needed. |
