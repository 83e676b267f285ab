# Recorded checks of the promises

Independent testers (models) recorded every call of Go, HTTP and Python clients during random faults, and checked the records against the final history with a separate model.
The clusters had TLS and five voters, and ran on loop devices, so that a power loss dropped unflushed pages. Paths and contents were ASCII. The last two rows come from another harness, with varying topologies, with and without TLS; its checker caught every planted violation.

| Commit | Runs | Calls | Positions | Faults | Lost saves |
| --- | --- | --- | --- | --- | --- |
| f23ab09 | 9 | 1,331,404 | 387,250 | 255 | 0 |
| eb538a5 | 3 | 373,715 | 98,111 | 54 | 0 |
| 9d1a005 | 4 | 400,513 | 113,610 | 100 | 0 |
| de5fa4e | 6 | 843,839 | 243,263 | 173 | 0 |
| 5be35d0 | 25 | not counted | 1.4 million | 852 | 0 |
| cc210f7 | 11 | 1,125,244 events | 230,553 | 655 | 0 |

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
| One dense order, permanent positions, each agent's order, exact reads, conflicts and winners | cc210f7 | held in the recorded runs |
| An acknowledged save is published exactly once | cc210f7 | held in the recorded runs; **broken** by a power loss just after a move of the data (5be35d0, d4571ed), and by a restore after lost content |
| Retries, fencing and receipts; tags | cc210f7 | held in the recorded runs; **broken** by Python's wait for a dropped save (5be35d0) |
| Followers get each change once | 5be35d0 | held in the recorded runs; their timeout was **broken** behind two partitions (88b6509) |
| Availability with one node of each role paused, and in partitions | 5be35d0 | held, except two stalls of 9 s |
| Broken and slow writers harm no other agent | c366985 | **broken** by stalled uploads on a small disk |
| Outcomes of split records are permanent | cc210f7 | **broken** by a restore without one resolver's copy |
| Limits of sizes, names and paths; bounded memory | c366985 | **broken** on a small gateway disk, and by memory for each agent name; at 5be35d0, 210 header lines passed a limit of 200 |
| Adding and removing nodes | 5be35d0 | held in 198 interrupted procedures; the time bounds were not checked |
| Restores | 5be35d0 | **broken** by a damaged record, and by a host that was gone |
| Upgrades from all four releases, under load | 5be35d0 | held |
| Tokens, roles and TLS | 5be35d0, d4571ed, 88b6509 | **broken** by revocations that missed a starting or moved node |
| HTTP, Go, Python and MCP requests; status and metrics | 5be35d0 | held, several only in part; **broken** by Python's `retry_save` |
| Checkouts | 5be35d0 | **broken** by edits that undo a change, halves of moves, and an excluded conflict; the others held, power loss was not checked |
| Import, export and revert | 5be35d0 | **broken** in six of 15 promises, above all by an import that undoes a revert; the others held |
| Ordering lag | 5be35d0 | held: a p99 of 183 ms at 1,000 saves/s, on a shared machine |
| Throughput, 300 log servers, overload, clock skew | | not checked |

## The main job

At ab4dc2a, an independent tester (a model) imported 1,971 files into a cluster of separate processes, and ran a small campaign load while a node of each role was paused and killed.
19,898 saves and 59,045 reads verified, and the export equalled the store's 15,063 files. An earlier run at 4184813 also had checkouts, and verified too.
