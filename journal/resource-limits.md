# Hung disks, full disks and descriptors

## Hung disks

Only completed flushes were measured. With every flush hanging, saves failed while the status had no problem, on each of the three roles with storage.

| Option | Result |
| --- | --- |
| Alert on a rate of flushes of zero | An idle node looks the same, and the status learns nothing. |
| Pebble's `vfs.WithDiskHealthChecks` | Not built. It reports slow operations through a callback, whereas health needs the age of the oldest one now. |
| Record the start of each write and flush in the node's file system wrapper | Chosen. It covers every role, and also a file system on which `write` blocks. |

Wrong guess: that a save makes every role flush. The test with hung indexers waited 80 s and saw nothing, because one change causes no flush there. An idle
log server or a spare has the same gap. So a node that has flushed nothing for 3 s flushes one byte.

A node is degraded at 2 s and not ready at 5 s. Readiness steers placement, so it must not change for a disk that is only slow. A gateway or aggregator stays
ready, because it needs no disk. A leader with a hung disk already handed over (`isDiskSlow`); a test with processes now holds that.

A filling disk is judged by its fraction and its rate. A fixed 1 GiB would always flag a small disk, and an hour's projection alone would flag a laptop during any large copy.

## Full disks

On a tmpfs without a free byte, log servers, a sequencer and an emptied gateway exited at their start. The indexer said "loading its index" until the test ended.

| Option | Result |
| --- | --- |
| A reserve file that a start deletes | Not built. Whatever filled the disk takes that space too, existing directories have none, and each node of a small cluster would cost tens of MiB. |
| A log server opens its index read-only, and keeps the unindexed locations in memory | Chosen. It may hold the only copy of a record, so it must serve reads and pulls. |
| A sequencer or indexer stays up, not ready, and starts its role when 8 MiB are free | Chosen. Neither can work without writing, and their peers have the same state. |

## Descriptors

A log server exited when it could not create its next file. Now a quarter of the limit (at most 6,000) is storage's, and the caches of open files are sized from it.

| Option | Result |
| --- | --- |
| `netutil.LimitListener` | Not built. It stops accepting, so a restarted peer and `/readyz` wait behind the agents, and nobody learns the cause. |
| Refuse with `overloaded` | Not enough. An open agent keeps its connections, so the agents past the limit would never save. |
| Also close a connection that has been idle for 1 s | Chosen. Clients reconnect when they have something to send. |

One run each, on a busy shared machine: `ulimit -n 1024`, which admits 623 connections (399 on a gateway), and `cutlog bench --agents 1200 --connections per-agent --duration 12s`.

| Load | Unanswered | Outcome p50, p99 | History |
| --- | --- | --- | --- |
| Go, 300 saves/s | 0 | 10 ms, 42 ms | verified |
| HTTP, 600 saves/s | 0 | 184 ms, 2.6 s | verified |
| Go, 3,000 saves/s, so few connections are ever idle | 0 | 5.6 s, 12.5 s | verified |

No node exited. The last row is past capacity, and the status names the limit. Outbound connections have a reserve, by the number of nodes at the start, but no limit of their own.

## The owner of a directory

`node.state` was the only record of the owner, and a damaged one was rewritten without a check. Refusing every damaged file would make one flipped bit an outage
that needs an operator. The owner is now in the name of an empty file, as a log file's salt is.

## The scrub

A pass over a cached file of 9.0 MB read 0 bytes from the device. `O_DIRECT` was not built: some file systems refuse it, and the check of the suspect records
would still read the intact cached pages. Dropping a whole file would make its readers miss for the 16 s of its scan. The scrub drops 2 MiB just before it reads them,
and the test now counts the whole file from the device on each pass.

## One slow or broken client

| Defect | Cause | Choice |
| --- | --- | --- |
| 1,000 connections without a token held 1.3 GiB | `net/http` limits a header only in bytes, and waits for an unread body without a deadline | Count lines above TLS. A byte budget below TLS cannot tell a header from the body in the same record. |
| A forbidden frame of 128 MiB took 2.2 GiB | It was decoded before the check | A table of lengths by tag, derived from the access rules |
| Two stalled frames stopped all large saves | They held the budget for 2 minutes | A stalled sender loses its reservation, but only when others wait. Charging bytes as they arrive would make frames hold a part while they wait for more. |
| A revoked writer saved for 4 s | `tls.Conn.Close` first writes an alert | Close the socket |
| A slow read of 100 MiB stopped all reads of a group | Its response exceeded the budget of the class | Reserve it, and leave room for smaller ones |
| Four uploads of 60 MiB hung without disk | Each held a part of the spool | Wait only before the first byte |

The first fix of the slow read still stopped other large reads. The slow client's next call had fetched its content, and held the indexer's fetch budget while it waited for
its own client's turn. Such a call now resumes at once, and drops the content.

Four slow readers of 100 MiB still delay a fifth on that indexer until one finishes. Two slow senders of the largest frames delay others above 16 MiB for up to 2 minutes.
