# Recorded checks of the promises

Independent testers (models) recorded every call of Go, HTTP and Python clients during random faults, and checked the records against the final history with a separate model.
The clusters had TLS and five voters, and ran on loop devices, so that a power loss dropped unflushed pages. Paths and contents were ASCII. The rows from 5be35d0 on come from another harness, with varying topologies, with and without TLS; its checker caught every planted violation.

| Commit | Runs | Calls | Positions | Faults | Lost saves |
| --- | --- | --- | --- | --- | --- |
| f23ab09 | 9 | 1,331,404 | 387,250 | 255 | 0 |
| eb538a5 | 3 | 373,715 | 98,111 | 54 | 0 |
| 9d1a005 | 4 | 400,513 | 113,610 | 100 | 0 |
| de5fa4e | 6 | 843,839 | 243,263 | 173 | 0 |
| 5be35d0 | 25 | not counted | 1.4 million | 852 | 0 |
| cc210f7 | 11 | 1,125,244 events | 230,553 | 655 | 0 |
| b30dbdd | 31 | 3,474,647 events | 1,019,538 | 783 | 0 |
| dc55508 | 6 | 385,821 events | 76,748 | 98 | 0 |

The faults were pauses, kills, power loss of one or all hosts, empty, old, slow and hung disks, and partitions of nodes, roles and single links.
At de5fa4e they also included full disks, write errors, flipped bits, deleted and truncated files, and drains. At 5be35d0 they included rival writers, and an operator who replaced nodes and moved slots.
In the second check, two rules first flagged 34 records. Both rules were wrong: one did not know an archive's new `not_found`, and one misread requests for position 1.

The runs found failures of availability only: lookups and followers that stayed on an isolated host, and rolls on every save.
Scripts aimed at one mechanism found more than the random faults did, five of them in the fixes themselves.
At eb538a5 one script passed although its bug remained, because it checked the latency and not the number of segments.

## Verdicts

Other testers (models) tried the promises that a recorded load cannot check, mostly with one scripted run each. "Held" covers only what ran. Each bug has its own file.

| Promises | Commit | Verdict |
| --- | --- | --- |
| One dense order, permanent positions, each agent's order, exact reads, conflicts and winners | dc55508 | held in the recorded runs |
| An acknowledged save is published exactly once | b30dbdd | held in the recorded runs; **broken** by a power loss after stores had moved behind symlinks, and by a restore after lost content |
| Retries, fencing and receipts; tags | b30dbdd | held in the recorded runs; **broken** by the query that a timed-out `put` advised, and by Python's `retry_save` |
| Followers get each change once | b30dbdd | held in the recorded runs; a Python follower's timeout was **broken** with two gateways |
| Availability with one node of each role paused, and in partitions | b30dbdd | **broken** by two hung disks, by a group or the resolvers in a partition, and by a tunnel through one gateway |
| Broken and slow writers harm no other agent | c366985 | **broken** by stalled uploads on a small disk |
| Outcomes of split records are permanent | cc210f7 | **broken** by a restore without one resolver's copy; held at 588682b |
| Limits of sizes, names and paths; bounded memory | b30dbdd | the sizes held, and 300 header lines passed a limit of 200; memory was **broken** at c366985, and not checked again |
| Adding and removing nodes | 5be35d0, b30dbdd | held in 198 interrupted procedures; **broken** by a spare that returned after a removal, and by a voter that differed after an override; the time bounds were not checked |
| Restores | b30dbdd, 588682b | held for ordinary copies under load; **broken** by nodes that were added or removed during the backup |
| Upgrades of clusters and checkouts from all four releases, under load | dc55508 | held |
| Tokens, roles and TLS | 5be35d0, d4571ed, 88b6509 | **broken** by revocations that missed a starting or moved node |
| HTTP, Go, Python and MCP requests; status and metrics | b30dbdd | held in 11,700 calls that were cut, delayed or repeated; **broken** by MCP's pages, and by a type that was no longer comparable |
| Checkouts | b30dbdd | **broken** by halves of moves; the others held, power loss was not checked |
| Import, export and revert | b30dbdd | **broken** by imports that undo a revert or a deletion, by the import of a sparse checkout, and by the advice of `revert`; the tutorial held |
| Ordering lag | b30dbdd | held: a p99 of 16 ms at 1,000 saves/s, on a shared machine |
| Throughput, 300 log servers, overload, clock skew | | not checked |

## The main job

At ab4dc2a, an independent tester (a model) imported 1,971 files into a cluster of separate processes, and ran a small campaign load while a node of each role was paused and killed.
19,898 saves and 59,045 reads verified, and the export equalled the store's 15,063 files. An earlier run at 4184813 also had checkouts, and verified too.
At dc55508 the same job passed with 23,408 positions and 12 faults. Its p99 of acknowledgements was 30 s on an overloaded machine, against 2.6 s in an earlier run.
