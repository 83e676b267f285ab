# Failures in three zones, on separate processes

`scripts/bench_zones.py` gives each machine a network namespace, and drops packets with nftables, so a dead machine sends no reset. Each zone has a gateway's machine and three that share
the other roles: five voters, two shards, six indexers, three resolvers, three aggregators, and three spares of each role. The agents run outside the zones, and prefer the zone that fails first.

These runs offered 32 to 80 saves/s of the campaign, on three cores of a shared machine, with TLS, an archive and 4 ms flushes. The healthy p99 was 70 to 260 ms, and several runs shared
those cores with builds or a second cluster. So they show the times of repair and that nothing is lost, but decide no target on latency. Each is one run.

| Scenario | Repair | Latency | Saves |
| --- | --- | --- | --- |
| A zone dies | Spares took over after 31 s. | No second had a p99 of 1 s for the first 38 s. 27 later ones did, up to 8.5 s, after a second cluster had started on the same cores. Not attributed. | 9,536 |
| A zone is cut off for 70 s (not 5 minutes); then each other for 15 s | The status was clean 41, 5 and 6 s after each return. | The outages began with worst seconds of 1.1 s or less. 8 seconds of the run exceeded 1 s, up to 1.8 s, mostly after a return. | 15,164 |
| A machine dies, with spares; then one with the same shard | Replaced after 32 s, and clean after 61 s, when its dead spare was retired | The worst seconds after the two failures were 212 and 181 ms. The three seconds of the repair had 388 ms, against 205 ms: 1.9 times, above the target of 1.5. | 7,581 |
| The same without spares | The shard left the status after 61 s. The dead voter and indexer stay listed. | 560 and 487 ms | 5,761 |
| A group dies | Readable after 33 s with spares (a pair), and 36 s without | Edits of its files wait that long. | 5,212 and 2,188 |
| A machine dies every 2 minutes, seven times, and a new one joins | Clean after 60 to 63 s each time | Rounds 2 to 4 stayed under 440 ms, and round 1 had one second of 1.1 s. Rounds 5 to 7 shared saturated cores, and reached 10.8 s. | 41,528 |
| Reads with `CUTLOG_ZONE` | | 0.3% of 4,805 point reads crossed zones, with the cores 64% busy. | 3,901 |
| A log server flaps every 20 s, four times | Clean 7 s after its last start. Servers sent each other 2.07 MB/s, against 2.03. | All agents, its own included: 81 ms against 68 ms, 1.18 times, as means of each second's p99 | 8,182 |

No save was refused or unanswered, and every history verified.

## What the runs found

- A dead spare kept the status failing for ever, so no run of failures could end without an operator. The leader now retires it.
- 16% of the reads crossed zones at first: see [the rule for a slow indexer](zone-reads.md).
- The first runs could not tell a stall of the cluster from busy cores. The script now prints the cores' busy share beside each slow second.
