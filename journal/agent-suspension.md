# Listing and suspending agents

## Problem

In a trial with 100 agents, a runaway could not be found. It could be stopped only by revoking a token that its neighbours shared.
Fencing it with another open did nothing, because it opened itself again.

## Where the rules live

| Option | For | Against |
| --- | --- | --- |
| In the view, like revoked tokens | Gateways could refuse without the leader | Every node and client gets each change, one view commits at a time, and a stale view refuses a resumed agent |
| A flag on each log | No pattern to match | It misses names that do not exist yet, and `*` would load every evicted log |
| **Ordered rules in the sequencers' state** | One command; applying an open checks it, so no race with an open in flight | Each open matches up to 4,096 patterns |

The last rule that matches decides. That answers the operator's problem in a freeze: `resume revert` is an exception to `suspend '*'`.
Exempting admin tokens was rejected, because in a cluster without credentials everyone is an admin, and "no position after this one" would be false.
A new rule drops those that it covers, so the usual suspend and resume leave none. A test compares that with the list that drops nothing.

## The epoch must end

The first idea kept the epoch and only cleared the owner, so that an agent would continue after a resume without an open.
That breaks the rule that a change never appears after a 4xx response: an earlier attempt may wait in a paused gateway, and take the log over after the resume.
The mutant "the epoch continues" shows it at seed 4.

That mutant first had one edit, which omitted the increment, and survived several minutes of seeds. Without the increment the gateway never refuses: it repeats its takeover until the resume.
The rule has two halves, and the mutant needs both: keep the epoch, and refuse in it.

Evicted logs are not fenced by the command, which would have to scan the store. They have no live segment, so the first command that needs one ends its epoch.
The cost: an evicted agent that sends nothing during its suspension keeps its epoch.

## The cost of a refused loop

`BenchmarkOthersDuringASuspension`: 200 agents save 2,000 times a second in an open loop. The cluster, the load and the runaway share 3 cores of a shared machine. Rounds of 5 s alternate.

| Refusal | Refused opens/s | Others' p99 alone, ms | With the loop, ms |
| --- | --- | --- | --- |
| A Raft command each | not built: each would add a flush beside the cuts | | |
| A read index each, at once | 640 to 990 | 17.6, 18.9, 19.3, 17.7, 13.1 | 28.1, 23.2, 20.8, 84.5, 14.2 |
| **One read index for each tick of 10 ms** | 100 | 12.3, 69.8, 14.7, 64.8, 26.4 | 31.8, 16.4, 30.5, 19.4, 18.7 |
| The same, at a load average of 110 | 100 | 18.9, 30.5, 20.6, 16.8, 177.8 | 26.9, 22.2, 22.5, 26.3, 23.1 |

The first measured row ran under a load average of 400, but each round was worse than the one before it, so the loop's own CPU time mattered. With the tick, the medians of ten rounds are 23.5 and 22.8 ms,
and the machine's noise is larger than any difference. Each suspension took 6 to 42 ms.
A longer delay was not tried: after 40 ms of silence a writer searches for another leader.

## Where the counters live

| Option | Against |
| --- | --- |
| Sequencers | They see neither sizes nor outcomes |
| Gateways and log servers | Each sees a part, and none the conflicts of Go clients |
| A window in each resolver's memory, like the contended files | Lost at a restart, wrong during a replay, and empty in the morning |
| **In the resolvers' table of logs** | 32 more bytes for each log in memory, and about 12 on disk |

The table already moves idle logs to pages, and is in snapshots and checkpoints, so the counters needed no storage of their own. Times come from the headers, which makes every resolver and every replay agree.
A listing reads pages without loading them, and holds the table's mutex for 64 logs at a time. It pages by log ID; the command sorts.

`suspend` takes its last sequences from the same listing. So it waits for the cut as well as the close, which a freeze needs anyway: an export right after it must have every change.
While the resolvers are down it fails, and says that the agents are suspended.

`BenchmarkManyAgents`, with 50,000 open segments on the same 3 cores:

| Command | First version, two runs, ms | With the queue, ms |
| --- | --- | --- |
| `list` | 537 to 661 | 421 to 519 |
| `list`, after the logs were closed | 823, 602 | 774 |
| `suspend` of one agent | 91, 114 | 74 |
| of 1,111 | 674, 1,801 | 105 |
| of all | 4,540, 3,916 | 3,019 |

The sweep visits 25,600 segments a second, so with 50,000 it would find one agent's segment after up to 2 s. The first version started 1,024 recoveries when it applied the rule, and left the rest to the sweep,
which explains the row of 1,111. The leader now queues them all, and starts 256 in each tick. The listing did not change; its difference is noise.
`suspend '*'` seals and closes each segment separately, with one command each, and that pace alone takes 2 s for 50,000. Reaching a second needs seals and closes in batches.
