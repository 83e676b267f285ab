# Recorded checks of the promises

Two independent testers (models) recorded every call of Go, HTTP and Python clients during random faults, and checked the records against the final history with a separate model.
The clusters had TLS and five voters, and ran on loop devices, so that a power loss dropped unflushed pages. Paths and contents were ASCII.

| Commit | Runs | Calls | Positions | Faults | Lost saves |
| --- | --- | --- | --- | --- | --- |
| f23ab09 | 9 | 1,331,404 | 387,250 | 255 | 0 |
| eb538a5 | 3 | 373,715 | 98,111 | 54 | 0 |

The faults were pauses, kills, power loss of one or all hosts, empty, old, slow and hung disks, and partitions of nodes, roles and single links.
In the second check, two rules first flagged 34 records. Both rules were wrong: one did not know an archive's new `not_found`, and one misread requests for position 1.

The runs found failures of availability only: lookups and followers that stayed on an isolated host, and rolls on every save.
Scripts aimed at one mechanism found more than the random faults did, five of them in the fixes themselves.
At eb538a5 one script passed although its bug remained, because it checked the latency and not the number of segments.
