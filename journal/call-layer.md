# One call layer, and reads under overload

## The problem

After a 4 s burst of edits, goodput fell and stayed down. Each read in flight held an HTTP/1 connection, and a hedge after a fixed 80 ms closed the loser's. So slowness caused
TLS handshakes, and handshakes caused slowness. With both indexers paused for 500 ms, 300 reads of one client held 598 new sockets (`TestSlowReadsOpenNoConnections` on 1a5332c).

An indexer that lagged by more than 2 s also failed every head read, because each retry selected a newer head. It now waits for the first head for as long as it advances.

## Decisions

[docs/internals/rpc.md](../docs/internals/rpc.md) describes the result. These alternatives were rejected by reasoning, and not built:

| Alternative | Why not |
| --- | --- |
| HTTP/2 or gRPC for reads | A second connection and handshake beside the save path's stream. Admission and the hedge policy would still be ours. |
| Refuse calls when the queue is long | A refusal costs the same two system calls as a small read. And a read has up to three steps, so refusing the last wastes the others. Calls queue instead, with later steps first. |
| A fixed window of calls for each connection | Reads that wait for a future position would fill it, and block a gateway's other reads. Without one, a client with unbounded concurrency still costs a node one decode for each call. |
| Charge every extra attempt to the budget | 900 calls on a paused node would leave it at 5 a second. Attempts that repeat no work are free. |
| Streaming responses | They need flow control for each call. Ranges of 1 MiB and checkpoint chunks need none, and each has a known size to reserve. |

## Measurements

All runs shared a 32-core machine with other work, at a load average of 65 to 230. They show whether the cluster collapses, and do not give its capacity.

### A burst

All 11 nodes shared two cores, with TLS. 200 agents offered 200 edits/s, and 4,000/s from second 4 to 8. The four variants ran at the same time, three times, on rotating cores.

```sh
BOTTLENECK_CORES=0,1 scripts/bench-overload.sh ./cutlog --agents 200 --rate 200 --burst-rate 4000 --burst-start 4s --burst-duration 4s \
  --duration 28s --files 20000 --build-files 500 --followers 2 --churn 0 --drain-timeout 2s
```

| Variant | Outcomes/s, seconds 5 to 27 | New client connections | Longest starvation, s |
| --- | --- | --- | --- |
| HTTP/1 reads (fe0771e) | 35, 31, 30 | 47,825, 48,432, 43,530 | 39, 38, 34 |
| Calls | 477, 527, 464 | 947, 1,169, 1,220 | 21, 26, 26 |
| Calls with fixed hedge delays and no budget | 438, 478, 352 | 1,264, 1,283, 1,246 | 21, 24, 26 |
| Calls with unlimited point reads and handshakes | 612, 482, 441 | 1,095, 1,321, 1,361 | 23, 27, 27 |

Multiplexing is nearly all of the gain. The hedge policy added 9 to 32%. Admission had no measurable effect on goodput here; its purpose is order and bounded memory.
The histories of the second row were verified.

In these runs the load generator lacked CPU too, which is the probable cause of the starvation that remains. In similar runs its scheduler had no idle processor and up to 7,000
runnable goroutines, while the nodes' queues were mostly empty. One run of the same load alone, in which the generator got twice the CPU time, had its backlog in the nodes' queues:

| Second | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 | 13 | 14 | 15 | 16 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Outcomes | 215 | 1,278 | 1,574 | 1,809 | 1,837 | 1,747 | 1,070 | 2,229 | 1,751 | 2,147 | 1,513 | 621 | 210 | 172 |
| p99 of the saves due, ms | 31 | 8,126 | 8,912 | 7,864 | 7,060 | 6,468 | 5,176 | 4,194 | 3,276 | 2,464 | 1,179 | 221 | 45 | 57 |

Nothing was refused or unanswered, there was no election, and the longest starvation was 1.9 s. One indexer dropped 766 of 33,512 point reads as cancelled. The clients opened 636
connections, including those of 28 new build clients: a hedge may dial a node that the client has not used yet, once.

### A cold start

2,000 agents started in one second, with one core for each node. Single runs. The minimum is 1, 1, 4 and 1 connections for each agent; one of the log servers' is a probe without TLS.

| Variant | All saved | Elections | Connections: gateway, indexers, log servers, sequencers |
| --- | --- | --- | --- |
| HTTP/1 reads | 498 agents had not after 21 s | 2 | 9,506, 17,039, 31,579, 14,961 |
| Calls | 12.4 s | 0 | 2,241, 3,435, 9,839, 5,614 |
| The same, again | 10.9 s | 0 | 2,125, 3,702, 10,248, 5,861 |
| Calls with unlimited point reads and handshakes | 10.5 s | 0 | 2,359, 3,913, 11,153, 7,115 |
| Calls, and probes and hedges that wait in proportion to the first connection (kept) | 7.4 s | 1 | 2,103, 3,153, 8,069, 6,660 |

The limit on handshakes showed no gain on one-core nodes, where it cannot keep a core free. The sequencers' share comes from the writer's search for the leader.

## Wrong guesses

- Head reads waited for Pebble's next commit while they held one of eight slots. A handler's waits can hide in a store; this one is now inside `Suspend`.
- The first limit on handshakes yielded before each one, as calls do. With one slot, that allows one handshake for each round of the scheduler, so the yield was removed.
- A view refresh that took over a second fell back to the gateways, on a new connection: 300 of them in one burst. It now does so only if no node has sent anything in that second.

## Merged timeouts, in d47d5f4

**Not in the product,** which has the constants of the second column. This was written in d47d5f4, which was never released, and [the port](archive-port.md) left it out.
One merge came along by accident, and [failed a test](archive-port.md#a-timeout-that-the-port-shortened).

The transport had 31 named durations, and has 16. Constants were merged where they answered one question, so some values changed. None of these changes was timed by itself.

| In d47d5f4 | Replaces |
| --- | --- |
| `minDialTime`, 150 ms | the allowance for a handshake in a hedge (60 ms), and the delays before a second gateway (150 and 500 ms) or a second probe (10 ms) |
| `outageDelay`, 300 ms | the timeout of a ping, and the age at which a failing call refreshes the view (400 ms) |
| `maxRetryInterval`, 500 ms | the longest interval between a call's checks, the cap on the measured dial time, and the age at which a connection resets the backoff (1 s) |
| `QueryTimeout`, 1 s | the waits for a node's view and status, the spacing of refreshes, and the silence after which a call refreshes the view (2 s) |
| `connectTimeout`, 2 s | also the time after which a sequencer counts as unreachable |
| `silenceTimeout`, 4 s | TCP's timeout; the limit on a hung handler, a gateway's view and a probe (5 s each) |
| `slowPeriod`, 4 s | the time for which a node is tried last (2 s), and two half-lives of its latency (2 and 10 s); see [the tail of point reads](read-tail.md) |
| `PageTimeout`, 10 s | also the timeout of a batch of content (30 s) |
| `refreshInterval`, 30 s | also the retention of failed dials |

Two mechanisms are gone. A call no longer has its own least interval between checks; that is its least hedge delay. And idle connections are no longer closed after 2 to 4 minutes.
A process has at most two to a node, and each idle one costs its memory and a TCP keepalive a minute, or a frame every 2 s in a tunnel.

`View.ComputeControlStride` takes 172 ns for 200 nodes. It runs once for each tick, view or request to the leader, and never for a save, so it is not cached.
