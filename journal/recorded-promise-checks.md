# Recorded checks of the promises

Independent testers (models) recorded every call of Go, HTTP and Python clients during random faults, and checked the records against the final history with a separate model.
The clusters had TLS and five voters, and ran on loop devices, so that a power loss dropped unflushed pages. Paths and contents were ASCII.

| Commit | Runs | Calls | Positions | Faults | Lost saves |
| --- | --- | --- | --- | --- | --- |
| f23ab09 | 9 | 1,331,404 | 387,250 | 255 | 0 |
| eb538a5 | 3 | 373,715 | 98,111 | 54 | 0 |
| 9d1a005 | 4 | 400,513 | 113,610 | 100 | 0 |
| de5fa4e | 6 | 843,839 | 243,263 | 173 | 0 |

The faults were pauses, kills, power loss of one or all hosts, empty, old, slow and hung disks, and partitions of nodes, roles and single links.
At de5fa4e they also included full disks, write errors, flipped bits, deleted and truncated files, and drains.
In the second check, two rules first flagged 34 records. Both rules were wrong: one did not know an archive's new `not_found`, and one misread requests for position 1.

The runs found failures of availability only: lookups and followers that stayed on an isolated host, and rolls on every save.
Scripts aimed at one mechanism found more than the random faults did, five of them in the fixes themselves.
At eb538a5 one script passed although its bug remained, because it checked the latency and not the number of segments.

## Verdicts

Other testers (models) tried the promises that a recorded load cannot check, mostly with one scripted run each. "Held" covers only what ran. Each bug has its own file.

| Promises | Commit | Verdict |
| --- | --- | --- |
| One dense order, permanent positions, each agent's order, exact reads, conflicts and winners | de5fa4e | held in the recorded runs |
| An acknowledged save is published exactly once | de5fa4e | held in the recorded runs; **broken** by a damaged block under 8,192 uncut saves, and by a remount that was taken for a restore |
| Retries, fencing and receipts; tags | de5fa4e | held in the recorded runs; **broken** by a `durable` after a follower had the outcome, and by a repeated tag write |
| Followers get each change once | de5fa4e | **broken** by a Python follower's repeats, and by a silent stall in a partition |
| Availability with one node of each role paused, and in partitions | c366985 | held |
| Broken and slow writers harm no other agent | c366985 | **broken** by stalled uploads on a small disk |
| Limits of sizes, names and paths; bounded memory | c366985 | **broken** on a small gateway disk, and by memory for each agent name |
| Adding and removing nodes | c366985 | **broken** by a removal that left a majority on one host |
| Upgrades from all four releases, under load | de5fa4e | held |
| Tokens, roles and TLS | de5fa4e, c366985 | **broken** by a revocation behind a firewall, or with read-only credentials |
| HTTP, Go, Python and MCP requests; status and metrics | c366985 | held, several only in part |
| Checkouts | 83ffe32 | **broken** by withheld files and forgotten conflicts; most promises were not checked |
| Import, export and revert | 99aab73 | **broken** by the rollback of an import; five of 15 promises were not checked |
| Latency and throughput | | not checked |

## The main job

At 4184813, an independent tester (a model) imported 1,879 files into a cluster of 17 processes, and ran a small campaign load and checkouts while a node of each role was paused and killed.
20,000 campaign saves, 63,542 reads and 592 saves of checkouts verified, and the export equalled the store's 6,916 files.
