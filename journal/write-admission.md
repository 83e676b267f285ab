# The save path under overload

## Problem

Every reaction to slowness added work. A late acknowledgement caused a probe, whose connection closed 200 ms later, so the next probe was another
TLS handshake. A loss resent a whole window. A busy leader was searched for 25 times a second by each client, and then replaced by an equally busy one.

## Each change by itself

These are counts from the state machines in virtual time, from the `overload_test.go` files, except the last row.

| Change | Measure | 1a5332c | Now |
| --- | --- | --- | --- |
| A silent member gets one heartbeat each 20 ms, and no entries twice within 10 ms | bytes to a leader that resumes 931 entries behind | 17,262,151 | 39,028 |
| Election timeouts double while elections repeat | leaders in 30 s, when each is silent for 300 ms in 500 | 61 | 8 |
| The search slows when a follower confirms the leader | one client's requests in 2 s | 41 | under 16 |
| A resend starts with 4 records | records at each check, with all replicas down | 8,000 | 4 |
| A window on records without an outcome | backlog at the servers after 8 s at ten times the ordering rate | 7,200 | under 30 |
| Pulls have their own share; a reserve admits one record of each segment | a recovery, and a second agent, beside a writer that fills the limit | both starve | both proceed |
| The Raft log's truncation reads a list of sizes | `BenchmarkTruncateLog`, on a busy machine | 7.1 ms | 0.26 ms |

Three changes were measured only together with the others: clients take turns outside the sequencer's mutex; a client that needs the sequencers twice in a minute
keeps their connections; and the writer's timeouts follow twice the recent peak delay.

## Where to slow admission

[overload.md](overload.md) held that a client cannot tell slow ordering from absent ordering. It can: slow ordering delivers outcomes late, and absent ordering delivers none.
So only a late outcome shrinks the window. The alternative was a signal from the indexers through the sequencers to the log servers. It was not built: a server that refuses a record
has already paid to receive it, and the signal would lag by two heartbeats. The cost of this choice is that it relies on the writer, and that an outage which begins during lag
delays acknowledgements for up to 5 s, while the window reopens.

## All together

`scripts/bench-writes.sh BINARY overload deep-overload`, on a quiet machine. All eleven servers share two cores; 1,000 agents have their own TLS connections; 500 saves/s, then 60 s of a higher rate.
"Before" is 1b6026d, which already has the multiplexed RPC layer. It had one run, and the new code three.

| Offered | Code | Outcomes/s, whole run | Longest starvation | New connections | p99 after the burst |
| --- | --- | --- | --- | --- | --- |
| 15,000/s | before | 10,200 | 32 s | 147,697 | no recovery in 10 s |
| | now | 12,600, which is all | 0.9, 1.0, 0.9 s | 1,650, 1,863, 1,347 | 94 to 254 ms for a second, then 12 ms |
| 60,000/s | before | 4,300 | 76 s | 220,307 | no recovery in 10 s |
| | now | 31,200, 33,000, 35,100 | 2.5, 3.1, **34 s** | 2,005, 2,003, 5,085 | the agents' queues were not empty after 10 s |

None of these runs had an election. In alternating runs with 8 s bursts, two of six runs of the old code had 4 and 8, and none of the new code had any.
Capacity is not one number: records that waited in a writer travel together, so goodput rises with the backlog. The first second of a burst reaches only 5,000 to 10,600.

## Saves that outlasted a failover

Of 100,000 simulator seeds, 23 did not finish their saves within 15 s of a single failure. A sample of their traces showed these causes.

| Cause | Evidence | Change |
| --- | --- | --- |
| Indexers were compared only by position | One without a resolver kept its subscribers while the history was idle | At equal positions, the one that lags is worse |
| The window shrank on any latency | 2 records in flight, and 60 saves/s, in an otherwise idle cluster | It shrinks only if 32 positions were ordered during the wait |
| Without aggregators, only stalled tails reached a resolver | 2 records of a log in 1.2 s | The resolver subscribes to the log server |
| A refusal paused a replica, even once it was idle | 1 or 2 records in 45 ms | An acknowledgement during the pause releases one record |
| A cut that overtook another was discarded | A rewind for every few cuts | Cuts within the window are kept |
| A simulated caller abandoned each gap response | 6 correct responses, each within 1 s | Once the faults have ended, it repeats such a request with the longest timeout |

A larger minimum window was not tried: under overload, every agent would add it to the backlog.
The scenarios of the 11 seeds with a backlog, with 605 other random streams, failed 35 times before these changes and 5 times after. The changes were not measured separately.
The 5 have a header budget of 2,000 bytes and flushes of up to 30 ms, so they order fewer saves than they are offered. In one, the only
reachable resolver was still rebuilding, although the status had listed no problem.
The real roles had that defect too: a resolver was ready within 100,000 positions of the head, even before it knew one, and an indexer reported only its feed's position.
A resolver is now ready only once it has caught up, an indexer reports the lower of its two positions, and the simulator calls the same two functions.

## Misses

- The 34 s of starvation in one run is not explained.
- Each client still opens about two connections at the start of an overload: a second indexer and a gateway are the likely ones. Its first late outcome looks like a dead indexer. Removing them needs a sign of life from the indexer.
- With both indexers on one core (`lag`, 8 s bursts), the window gained no goodput: 2,250 to 2,490/s against 1,580 to 2,460. The longest starvation was 1.2, 1.3 and 6.3 s against 5.0 to 8.1 s.
- 4,000 agents that start in one second (`cold-start`) caused no election, but needed 5.9 to 6.7 s, and 6 to 242 had no outcome when the run ended 2 s after its load. Before: 7.1 to 7.9 s, and 0 to 49. The target is 5 s.
- The waits after a destroyed machine ([scale-runs.md](scale-runs.md)) did not reproduce on one machine. With 4 of 18 log servers paused for 14 s at 3,000 saves/s, the longest wait was 135 ms
  before these changes and 96 ms after, both within the noise of that busy machine. The rolls alone therefore do not seem to cause them; a pause loses no packets.
