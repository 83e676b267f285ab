# An independent test of relays and the new reads

An independent tester (a model) tried commit d8db1cce for about 30 minutes, on real processes and four cores. It found no lost save and no wrong answer.

| Part | What it ran |
| --- | --- |
| Relays | 1.1 million checked saves from 120 clients in 7 runs, with relaying confirmed by its metric. Faults were kills, pauses, empty, rolled-back and full disks, one-way cuts, cuts between log servers, and 80 s without sequencers. It also fenced and suspended agents, ended 15 tokens, and used tunnels and proxies. |
| Recorded requests | 168,000, under 135 faults |
| Reads | about 170,000 listings, searches and reads, checked against its own model. These and the recorded runs had 117 redactions, 71 collections, slot moves and dead indexers. |

It found two stalls, which are fixed: a listing waited for another listing's position in its batch, and a wait for a position delayed the hedges of other reads. No tester has tried those fixes.

## Leads

- An indexer exited by itself once, near the end of a pause of 4 s. A member of its group had just been removed, and `gc` and `redact` were running. The harness had deleted its log, and six more runs did not repeat it.
- Not tried: power loss, nginx, and a hung archive with batched listings.
- Seed 43 of `TestAppendRelayUnderOverload` once reached 89% of the capacity, where the test requires 90%. After the last change of the relays, 60 seeds passed.
- No tester has tried the fixes of the archive, imports and checkouts that were made beside the speed work. Their entries in [bugs](bugs/README.md) list what each does not cover.
