# Recorded checks of repair

A model that wrote none of the repair code ran these checks, and wrote this file. Every verdict is model-labelled.

## Method

`TestPromisesHoldDuringRepairs` in `test/promises` records what the HTTP, Go, Python and command-line clients send and get back, on three zones with `--replace-after 3s`. It checks the record against the model, empties every indexer, and checks again.
Up to five clusters shared three cores of a busy machine, so the rates were 30 to 210 changes/s, and no time here is a benchmark.

```sh
go test ./test/promises -v -timeout 1h -run 'DuringRepairs/^archive$' -rounds 2 -duration 5m -seed 1
```

| Cluster | Seed | Faults | Recorded calls | Of those, unknown | Changes | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| archive, `--disk-limit 128MiB` | 1 | 15 | 45,335 | 12,307 | 22,902 | 0 |
| no archive | 2 | 11 | 48,847 | 16,805 | 22,874 | 0 |
| no spares, two shards and groups | 3 | 10 | 48,202 | 13,342 | 24,050 | 0 |
| resolver nodes, TLS | 4 | 13 | 62,824 | 19,238 | 30,580 | 0 |
| partitions | 5 | 6 | 24,133 | 3,837 | 14,242 | 0 |
| no spares, after the first fix; faults of zones, shards and groups | 6 | 16 | 153,912 | 11,686 | 55,047 | 0; the second check timed out (defect 3) |
| all | | 71 | 383,253 | 77,215 | 169,695 | 0 |

| Fault | Count |
| --- | --- |
| during a repair: kill every node; wipe the spare; kill the leader; pause a peer and run `backup --verify` | 11; 7; 5; 5 |
| kill a node four times while it rejoins, and in half of the cases restore its old disk | 8 |
| pause a node, and resume it after its replacement | 6 |
| a zone is wiped; paused; killed; isolated | 5; 4; 4; 2 |
| flap a log server; kill a shard's three members in turn; kill a group | 4; 3; 3 |
| isolate two members of a shard; the leader with a log server and an indexer | 2; 2 |

A cluster without a suitable spare cannot start every repair. The fault is then a plain outage of 15 s. Scripts with `cutlog bench` and `cutlog verify` ran the remaining cases, once each.

## Verdicts

| Promise | Evidence | Verdict |
| --- | --- | --- |
| An acknowledged change appears exactly once, in its agent's order | the record | held, except defect 1 |
| Positions are permanent, and a read at N has exactly 1 through N | the record, also after emptying the indexers | held |
| The earlier position wins, and every outcome can be queried | 108,242 conflicts | held |
| Epochs, retries and definite errors | 27,946 `fenced` and 29,708 `sequence_reused` responses | held |
| With a clean status, any one zone can fail | positions advanced during all 13 zone outages, and during one more in a script | held |
| A replaced node deletes only data that others hold | Two members lost their disks while the third was down. It stayed draining for 40 s, and supplied every record when it returned; with open and with closed segments. | held, except defects 1 and 2 |
| A forced removal keeps the disk | The node exits, and its name cannot be added again. | held |
| A lost archive can be rebuilt | also after all three members were replaced in turn | held, except defect 1 |
| `redact`, `gc --now` and `backup --verify` during a repair | No file had the secret afterwards. 6,474 changes verified, also in a restore of that archive. | held |
| Data of ce48c43 opens whole, and can be repaired | 7,577 changes verified after the replacement of a whole shard, a voter and both groups | held |
| A zone returns with old disks after 75 s, before the other two restart | 5,322 changes verified | held |
| Ordering lags by at most 1 s at p99 | The cores were saturated. | not checked |

Not checked: repairs under `cutlog serve`, S3, disks that fill, loss of power, and copies that take longer than seconds.

## Defects

| | Defect | Cause | State |
| --- | --- | --- | --- |
| 1 | **Loss of acknowledged saves.** The archive lost its objects, and then one log server died without a spare. The shard was retired, both survivors deleted their records, and `backup --rebuild` failed. | Retirement read only the recorded damage. That can be an hour old, and an emptied archive records none. | Fixed: it waits for a check that begins after the failure. In the same two runs, with all objects or only the packs deleted, every save now verifies. `TestShardIsNotRetiredWhileTheArchiveLacksObjects` fails without the wait. |
| 2 | A replaced node that was started on another node's directory deleted it, if that node had rejoined before and its state file was missing. | The rejoin preceded the check of the owner's marker. | Fixed. `TestRejoinDeletesOnlyADirectoryOfItsOwnName` fails without the check. |
| 3 | One `GET /v1/history` of 55,047 changes did not end within 3 minutes, after all indexers were emptied. A simulator shared the cores. | It is probably slow, not stuck, and needs no repair: 11,999 changes of this workload took 1.9 s before such a wipe, and 19 s and 9 s after it. 19 reads of over 52,000 changes of `cutlog bench` took 0.8 to 5 s after one. The guess, without a profile, is one lookup in the archive's slots for each conflict with a deferred winner. | Open |

The check before a retirement lists the objects, as `backup` does, and does not read them. An object that is corrupt, and that no scrub has read yet, can therefore still become the only copy, as it can by trimming.

Two wrong guesses: that a name could be added again, so that its former holder would delete its disk and share the new ID; and that spares copy only what no checkpoint covers, so that replacements would lose what a lost archive needs. They copied the whole untrimmed log.
