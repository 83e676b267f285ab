# One state machine for retries, lookups and ownership

## Problem

Saves at an explicit sequence, the proof of absence, forwarding, takeover, liveness checks and eviction ran in goroutines, with contexts for timers and
seven internal HTTP routes for queries. They decide whether an agent is told "never" or gets a receipt, and the simulator could reach none of them.

## Design

`access/save/coordinator` holds them, above the writer. Each call waits for one condition, and derives its next step from the present state when it wakes.

| Decision | Alternative | Reason |
| --- | --- | --- |
| One nonce for a whole lookup | A timeout for each source, doubled each round, as before | "Durable" is permanent, and "absent" need only hold at some moment of the query. So a response to any round is valid, and a slow source hides no other. |
| Finding the owner is the same lookup; gateways add a `WriterHint` | Offering the save to each gateway in turn | No body goes to a gateway that cannot use it, and every forward names a generation. |
| A forward carries the encoded record | The HTTP body | The owner neither parses nor compresses, so its machine can take the message directly. |
| A forward names the writer's generation, and the owner remembers those that waited | Trusting the stream to deliver at most once | The protocol allows duplicates, and one could be appended after `sequence_gap` had promised "never". |
| One `QueryLog` for each call | Batches of agents | The stream batches messages, and the leader batches read indexes. |
| The runner cancels a call at its timeout | A timer for each call | A healthy save touches no heap of the coordinator. |

The code did not get shorter. The runner, the gateway's save files and the owner batching had 2,553 lines. Now 1,372 remain, and the machine has 1,505,
without its messages. Six of the routes are gone.

## Cost

`cutlog bench --agents 500 --files 5000 --file-size 4096`, at 8,000 saves/s in Go and 4,000 over HTTP, on one machine with a load average of 40 to 80 from other work.
Alternating runs were useless: one binary's gateway took 269 to 423 µs a save. So both versions ran at the same time, on two clusters, for 15 s.

| CPU for each save, µs | Before | After, in the same order |
| --- | --- | --- |
| Go client | 191, 182, 99, 126 | 192, 183, 101, 124 |
| Gateway | 458, 329, 321, 300 | 454, 321, 316, 295 |

The delay of a gateway's failover was not measured again.

## Simulation

Half of the seeds have two or three gateways, and HTTP and Go callers that share agents and often draw equal changes. Each attempt puts its number in the header's time,
which no digest covers, so the checker knows whose record was stored. It checks every response, also one whose caller has given up.

Seeds 1 to 4,000 and 5,001 to 17,000 pass. They found no defect in the new machine. The hazards of a duplicated forward, and of an older `LogDescription` that arrives after a newer one,
were found while writing it.

Fourteen mutants fail by seed 1,073. "The leader skips ReadIndex" first needed 2,344 seeds; with a fault that isolates a gateway together with the leader, it needs 47.
Three others were never caught: a refusal after a repeated forward and the overtaken description (3,000 seeds each), and a forward that any generation may append (a shorter search).
Delaying 30% of those messages did not catch them in a few more minutes of seeds. Each needs several rare events in one call, so each has a script in
`coordinator/machine_test.go`, and a mutant that shows the script failing.

One of 100,000 seeds found a livelock at a full table of writers. Two agents' saves each waited for a missing predecessor, and each takeover evicted the other's writer,
which restarted that wait: 2,725 generations in 48 s, and no refusal. A writer with blocked saves is no longer evicted. The requests in flight bound the excess.
