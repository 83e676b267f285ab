# The independent check of the promises

`test/promises` was written by a model that wrote none of the product. It has its own HTTP client, workload and model, and uses
neither `internal/checker` nor `internal/loadgen`. The model takes only the order of the changes from the cluster. It computes
every outcome, conflict, winner, history hash and tree digest from the documents and from what the clients sent.

```sh
go test ./test/promises                                            # four faults on each of two clusters, and the scenarios
go test ./test/promises -v -timeout 1h -seed 7 -rounds 3 -large    # every fault three times, and the size limits
go test ./test/promises -v -timeout 1h -rounds 20 -faults 'flip|truncate' -outage 300ms -run UnderFaults
```

## Method

Two clusters run: one shard with three gateways and 2 ms flushes, and two shards with two gateways and TLS. About 35 clients
publish some 300 changes a second, through HTTP (a random gateway and timeout for each request, and 5% abandoned within 10 ms),
Go (direct and tunnelled), Python and the command line. They pipeline out of order, send one sequence to three gateways at once,
race rival bodies, retry old sequences under old and new epochs, skip ahead and reopen. Three agent names have rival writers, and
HTTP takes over the epochs of Go writers. Each request is recorded with what any client had been told when it began.

A round has 43 faults: kill, pause or stop one node of each role; kill or pause two; kill or pause a random set; kill or stop all;
400 ms flushes; wipe all indexers, aggregators and gateways; and wipe, roll back, flip bits in or truncate the files of a log
server, sequencer or indexer, which returns while a peer is paused and is killed again half of the time.

## Promises

| Promise | Check |
| --- | --- |
| An acknowledged change appears exactly once, whatever is retried | each receipt equals the final history; each line is one sent change, once |
| Positions are permanent and dense, with one order, and each agent's sequences in order | every receipt, head, history page and follow equals the model |
| A read at N is exactly positions 1 to N | files, lists, archives, diffs both ways and filtered, reversed and limited history at random positions |
| The earlier position wins; both bases, `assert`, `requires_previous`, collisions, kept modes, empty files, byte paths | the model's status, conflicts and winners for every change |
| Losers keep their position and content | receipts of random sequences; content by (position, path) |
| The head is never older than a seen position; a later save lands later | the highest position seen by any client when each request began |
| A 4xx never appears | every published change has a save that was not refused |
| A retry gets its receipt, and another body `sequence_reused`, under any epoch | no other 4xx for a sequence known to be durable |
| `fenced` and `sequence_gap` are true | a later open exists; `next_sequence` exceeds every acknowledged sequence |
| An open has a new epoch, and its `next_sequence` is final | no older epoch adds a sequence from it on; all below it exist |
| A 404 means not durable | none for a sequence that was acknowledged, or below an open's `next_sequence` |
| An epoch survives its gateway; saves and queries need no sequencer or indexer | the faults; `TestDurableReceiptsWhileOrderingIsDown` |
| Follow delivers whole changes, with exact progress and resumption | each stream equals the filtered history up to its last position |
| Deltas read back | every version of two edited files of 20 to 120 KB, losers included, without a cache |
| Tags | each write is read back through any gateway |
| Status codes, error bodies, `ETag`, end markers, exit codes | checked on every answer |
| Limits are exact, bad input is a 400 with no sequence, and what is accepted is readable | each limit and limit + 1, through HTTP and Go, read after a restart; 41 malformed bodies |
| Nodes repair themselves and never crash | saves resume after each fault, health after each disk fault; no panic or data race in any log |

`TestVerifierRejectsCorruptedRecords` shows that the verifier rejects ten kinds of wrong record.

## Findings

| # | Found by | Violation | Cause and fix | Test |
| --- | --- | --- | --- | --- |
| 1 | bit flips, in 3 of the first 12 long runs | An indexer panicked at every start. With other damage it started with a gap in its history. | Pebble takes a damaged last manifest edit for a torn write, drops that flush, and replays the later write-ahead log. Each batch now moves a marker row, and two markers cause a rebuild. The other two Pebble stores have no write-ahead log, so they lose only a suffix. | `TestRestoreDetectsALostFlush` |
| 2 | reading | A fenced Go `Save` returned `applied` for its successor's equal change. Two `cutlog put lock --base-version 0` under the default agent could both succeed. | It compared only the digest. A change without an explicit sequence must now be in the writer's own segment. | `TestFencedWriterDoesNotClaimEqualChangeOfSuccessor` |
| 3 | reading | A replaced writer with a full window answered `overloaded` to the retry of a published change. | It trusted its own next sequence. It now confirms its ownership first, as for a gap. That costs one leader query for each refusal at an explicit sequence; the cost under overload was not measured. | `TestReplacedWriterWithFullWindowFindsExistingChange` |
| 4 | reading | A body timeout, which a paused gateway also causes, was a 400, and the Python client takes that as final. | It is now a 503. | `TestBodyTimeoutIsNotARefusal` |
| 5 | reading | One accepted symlink with a NUL made every archive that held it fail. | A kept mode can give a link any content, so saves cannot refuse it. Such a link is archived as a regular file. | `TestArchiveHoldsSymlinksWithImpossibleTargets` |
| 6 | the first run | An open answered `fenced` when another open overtook it. | It now retries after a random delay. | `TestConcurrentOpensAllSucceed` |
| 7 | bit flips | A sequencer exited at its start instead of rejoining empty. | The damage was found while loading the state, after the open. The start now tries twice. | `TestSequencerRejoinsAfterDamageToItsState` |
| 8 | the first run | Python's history dropped `requires_previous`. | The field was added. | the main test |

No run lost, duplicated or reordered an acknowledged change, or returned a wrong read. Findings 2 to 5 need conditions that the
workload does not create (unique messages hide finding 2, for example), and each was reproduced by its test before the fix.

Two behaviours are now documented instead of changed. Rival HTTP or Python writers of one agent name can both get the receipt of
one equal change, because the API defines that as a retry. And a query without a wait may say `durable` just after another
client has seen the outcome, which the verifier accepts.

**Two failures were the test's.** It damaged a second sequencer 2 s after the first, whose scrub then found the earlier damage and
exited, as documented. With two of three disks damaged, the group rightly elected nobody. The test now restarts a sequencer that
has marked its directory, and wipes one that has not, before the next fault. [The repeat](#replaced-fault-tests) reviewed and strengthened that change.
In another run, a log server that was restarted at once found its port in use. Either the killed process still held it, or another
cluster on the machine had taken it; the logs do not tell. `testcluster` now waits until the process is reaped, which excludes the first.

## Runs

18 long runs completed with no violation, on successive commits: seeds 2 to 10, 12, 14 and 16, with faults of up to 0.2 to 8 s. One
ran under the race detector. The first ten had 35 faults in a round. Two runs of seed 16 and one of seed 10 followed the last fix.

| | Count |
| --- | --- |
| faults | 1,227 |
| published changes | 579,381: 199,250 applied; 207,126 `version_mismatch`, 126,424 `path_collision`, 46,581 `previous_not_applied` |
| saves | 816,368 receipts; 201,920 `sequence_reused`, 50,235 `fenced`, 4,844 `sequence_gap`, 130,149 unknown |
| opens; receipt queries | 33,694; 80,881, of which 25,070 were `not_found` |
| reads; follow streams; tag checks | 224,466; 12,215; 12,572 |
| requests through HTTP, Go, Python, the command line | 934,630; 588,466; 35,750; 8,498 |

The share of conflicts is high because the workload picks contended paths and wrong bases on purpose. Six more runs stopped at a
node that stayed down, so their records were not verified: three at finding 1, one at finding 7, and two at the test's failures.
The size limits (`-large`) passed once, before the fixes of findings 1 to 5 and 7.

## Not checked by the first check

- Power loss, partitions, clock skew and full disks. A kill keeps the page cache, so "never acknowledges before the flush" is untested here.
- Every duration: the 1 s ordering lag, the pause of one of 300 log servers, the fault table and "refused quickly".
- High load, and histories beyond 100,000 positions, so neither a second index epoch nor an indexer's copy of a checkpoint.
- `node add`, `node remove`, spares, token roles and revocation; checkouts, git, revert, MCP and the status page.
- `overloaded` over HTTP, submodule entries, `POST /v1/archive`, `Range`, `Update`, and Python's follow and `read_tree`.

## The repeat, at commit 0464a1e

A model that wrote none of the product or of the tests above repeated the check after the second round of speed work. It read that
round's changes (from 424dcfa) for reused buffers, stale caches and lost wake-ups, and added what the check did not reach.

| Promise or path | Added check | Mutation that the check caught |
| --- | --- | --- |
| `previous_epoch` is enforced, and the epoch that `GET` returns is never older than a seen one | three conditional writers, two of them rivals, and a client that sends stale opens for every agent, under all faults | the condition is ignored |
| A delayed Go, Python or conditional open never fences a later one | an open without an answer no longer justifies `fenced` in an epoch that was opened after it ended | one corrupted record |
| Small files of any compressibility read back; pooled bodies | two writers under all faults; `TestSmallFilesReadBackThroughEveryInterface` | all files of a body share one buffer |
| Cached locations after damage and repair of a running log server | `TestReadsAfterRepairOfRunningLogServer` | a stale location is not looked up again |
| Changes of 9,000 operations: parallel resolution, deferred blocks, uncached deletions | `TestChangesWithManyOperations` | the deletion cache is not emptied |
| An indexer that has copied a checkpoint answers alone | `TestIndexerServesFromACopiedHistory` | none tried |

### Finding

| # | Found by | Violation | Cause and fix | Test |
| --- | --- | --- | --- | --- |
| 9 | reading | Python's `open_agent` raised `fenced` if another open overtook its last attempt before the timeout. This was finding 6 again. | The refusal of the conditional attempt reached the caller. It is now `unavailable`, as in Go. | `test_open_that_is_overtaken_until_its_timeout_is_unavailable`, which failed before the fix |

One cost was seen and left. While all replicas are down, a writer sends its whole window again at each retransmission, under the
saver's mutex. With 262,144 pending changes, `TestReplacedWriterWithFullWindowFindsExistingChange` takes about 5 s, but 128 to 174 s under the race detector,
which is close to its timeout of 180 s.

### Runs

No run had a violation, and none was repeated. Each run covers both clusters.

| Commit | Seeds | Faults | Published changes |
| --- | --- | --- | --- |
| 45f22bf, before the additions | 101 to 103 with `-rounds 2 -large`; 104 with `-rounds 1` under the race detector | 602 | 240,230 |
| 45f22bf with the fix and all additions but the last | 111 and 112 with `-rounds 2 -large`; 113 with `-rounds 12 -faults 'flip\|truncate' -outage 300ms` | 488 | 255,393 |
| 0464a1e | 121 and 122 with `-rounds 2 -large`; 123 with `-rounds 1` under the race detector | 430 | 200,529 |

| In all ten runs | Count |
| --- | --- |
| published changes | 696,152: 253,239 applied; 241,096 `version_mismatch`, 147,501 `path_collision`, 54,316 `previous_not_applied` |
| saves | 977,192 receipts; 258,688 `sequence_reused`, 61,206 `fenced`, 7,840 `sequence_gap`, 373,443 unknown |
| opens | 53,295, of which 6,068 were conditional HTTP opens |
| stale conditional opens | 25,094: 21,239 `fenced`, and the rest unknown |
| answered reads; follow streams; tag checks | 262,067; 29,341; 13,714 |

`test/promises`, `test/faults` and `test/python` also passed at 0464a1e when confined to two cores.

The workload is too light for the overload pacing, so one more run used `cutlog bench`, and therefore the product's own checker: 70,000 saves/s of
600 bytes for 45 s, and a change of 10,000 files every 5 s. Both indexers were paused for 9 s. Then one indexer was wiped and copied a checkpoint at
position 1,751,816, and a log server, the other indexer, a sequencer and an aggregator were killed and restarted. All 3,148,457 saves got an outcome, and the history was verified.

### Replaced fault tests

| Change | Verdict |
| --- | --- |
| 0418251: at most 8 queued saves for each HTTP agent ([why](slow-test-machines.md)) | As strict, apart from the latency that it meant to drop. With a gateway mutated to fail one agent's saves, the test still failed, with 422 outcomes for 431 offers. `.ci/run` still runs the release test. |
| d9325b2: wipe a damaged sequencer that has not marked its directory | **Weaker, and strengthened.** The node was wiped before anything depended on it, so undetected damage could cause no wrong answer. Before the wipe, a peer is now killed and the indexers are rebuilt, and saves must progress unless the node marks its directory. 84 such faults passed. Unlike the original, the damage does not stay for later faults, which would exceed the guarantee. |
| `testcluster` waits until a process is reaped | As strict. It changes no assertion. |
| a2e0502: `revokeEverywhere` retries after a connection error | As strict. Every node must still answer 401, and each later request with that token must get 401 without an error. |
| e9407b3: wait for a replica's records before killing its peers | **Weaker, and strengthened.** The wait covered old records too, and its reads could trigger their repair. So a server could report health without them. What was published before the fault must now be readable from it while its peers are paused. |
| e774890: `crash` closes the clients | As strict. The sequencers are down at all three calls, so no log is released. |
| 0debc6d, c1acabb | Stricter: reads bypass the cache, and an HTTP agent no longer opens again after a fence. |
| 09e53ae, 8ed08a0 | An added fault and renames. |

### Not checked by the repeat

- The first list, apart from the checkpoint copy and the one run at high load.
- The bound on the page cache (2 GiB of finished files), eviction from the descriptor cache (1,024 files), and whether read-ahead and changes of `GOMAXPROCS` occurred in the runs. That code was only read.
- A log file that is deleted or truncated under a running server, and a checkpoint copy that fails midway.

## The third check, at commit 70b407b

A model that wrote none of the product checked what changed since the first release (e4d9ce4).

| Change | Promise | Check |
| --- | --- | --- |
| Index format 2, blocks in parts, the resolver's order for large changes | exactly once, one order, exact reads, every outcome; checkpoints and rebuilds give the same answers | New: `TestLargeChangesUnderIndexerFaults`, with 1,500 to 100,000 operations. It caught one bit flipped in a part. Also two runs of `cutlog bench`. |
| The sweep beside a sync | no write is destroyed, each preserved file is reported, `.cutlog/displaced` drains | New: `TestKilledSyncsLoseNoWriteAndDrainDisplacedFiles`, 45 s with ten writers. It caught a sweep that ignores late writes. |
| The shared Huffman table, the scrub, the gateways' processors | content reads back, damage is repaired, saves survive a gateway | the existing workload and faults |

No limit, timing, workload or seed was weakened. `internal/sim` and `test/promises` were unchanged, and `test/faults` gained two flags of a benchmark.

### Finding

| # | Found by | Violation | Cause and fix | Test |
| --- | --- | --- | --- | --- |
| 10 | seed 148 under the race detector | A gateway reset a client that stopped reading for 4 s, not the documented 2 minutes. A client that needed that long for one line of history never got past it. | Accepted sockets inherit the nodes' `TCP_USER_TIMEOUT`, which Linux also applies to a closed receive window. The first release has it too. Files and streams now raise it to the write timeout. | `TestResponsesSurviveAPausedReader` and that seed, which both failed before the fix and pass after it |

**One failure came from outside.** With seed 151, a paused indexer died without a log line, so that cluster's record was not verified. The shell
that had started the test in the background exited in the same second. A separate experiment showed that a stopped process then dies of `SIGHUP`, and a running one does not.
That cluster then ran again with the same seed and passed; the counts below omit that run.

### Runs

No verified record had a lost, duplicated or reordered change, or a wrong read.

| Commit | Seeds | Faults | Published changes |
| --- | --- | --- | --- |
| ab586f8 | 140 to 142 with `-rounds 2 -large`; 143 and 144 for the new tests | 529 | 237,608 |
| 95b87dd | 145 to 147 with `-rounds 2 -large`; 149 for the sync under the race detector | 555 | 268,196 |
| 70b407b | 150 and 151 with `-rounds 2 -large`; 148 for large changes under the race detector | 338 | 139,107 |

They hold 1,501,436 save requests, 254,614 answered reads and 197 large changes, of which 121 applied. Of 2,294 syncs, 920 were killed, and all 103,324 local
writes survived. Up to 11,414 displaced files drained in at most 551 further syncs.

At ab586f8, `cutlog bench` ran twice at 20,000 saves/s for 100 s. Each run had eight faults: indexers were killed, paused and wiped, one was killed while it copied
a checkpoint, and a log server was killed. There were 4,006,398 changes, and 176 had 2,000 to 100,000 files. All 14 of the first run lost, so the second gave most of its
own a separate tree, and 126 applied. `cutlog verify` passed with each indexer alone, and both returned identical heads, histories, listings and diffs.

### Not checked by the third check

- Power loss, partitions, durations, and a cluster with both releases. Whether a gateway changed its processor count.
- `sync` on NFS, overlayfs or macOS, with another user's files, or beside writers that rename or map files.
- The 2 minutes themselves: the test pauses for 8 s. Other responses, such as a receipt with 100,000 conflicts, keep the 4 s.

## The fourth check, at commit 67992e4

A model that wrote none of the product checked what changed since the second release (1a5332c): the read tier, drains, the save
coordinator and the call layer. It also wrote the two fixes below, which no other has reviewed.

```sh
go test ./test/promises -v -timeout 1h -run ReadTier -seed 7 -rounds 9 -duration 200s
go test ./test/promises -v -timeout 1h -run ReadTier/dedicated -rounds 9 -duration 170s -filler-rate 8000
```

`TestReadTierPromisesHoldUnderFaults` runs three clusters: two groups with embedded resolvers; three groups with three resolvers and
two shards; and two groups with two resolvers behind proxies. Each round has a fifth of the earlier faults, and these:

- Kill, pause, wipe or roll back a group, one resolver, all resolvers or the whole read tier. Flip bits in, truncate or delete their files, or damage them while they are open.
- Add or remove a group or all resolvers; replace a log server, voter, resolver or indexer, also while slots move. Random nodes are killed during each change, and an indexer is wiped during each drain.
- Behind the proxies, instead of those: five kinds of partition, in which one gateway still reaches the isolated nodes.
- 600 further readers that queue behind a paused read tier.

The earlier workload never reaches the sizes at which slots are copied and resolvers take snapshots. `-filler-rate` adds recorded saves
for that; the longest history had 725,082 positions. Metrics and logs confirmed slot copies, history copies, snapshots and a few shortened chains.

| Promise | Check |
| --- | --- |
| All of the first check's | the same clients and model, under the new faults |
| An indexer responds for N only when the slot is complete through N; an old slot map never means "absent" | every read equals the model while slots move; `TestGroupThatIsCutOffServesNothingStale` |
| `latest` is at least `min_position`, or what this Go client has seen | recorded with each read. That test caught both mutations: an indexer that ignores the minimum, and a client that ignores its receipts' positions |
| The head is linearizable, so no reader joins a query in flight | no head is older than a position seen before the request |
| With a group down, cuts and outcomes continue | 100 new outcomes while one is killed or paused; `TestEveryAgentGetsOutcomesAndWinnersWithoutAGroup`, with deferred winners |
| A directory listing is exact | the model derives it from the tree, also at 15 to 17 levels, where directory rows end |
| An encoding never changes an outcome, and every version reads back | four editors share eight files, with caches of 0 to 64 MiB, runs of `base_sequence`, losers and renames; each version is then read without a cache |
| Indexers and resolvers are recomputable | all of them lose or damage their disks at once |
| A member leaves without a loss | every acknowledged change is in the history after interrupted drains |

### Findings

| # | Found by | Violation | Cause and fix | Test, which failed before the fix |
| --- | --- | --- | --- | --- |
| 11 | the log of one failure of `TestFlippedBitsAreRepaired` | A log server lacked acknowledged records until its next start, with no problem in the status. Its proof for a drain would have claimed them. | It had loaded the segment from intact blocks of a damaged index. The rebuild then dropped the damaged records, and reported only gaps between intact ones, so not a segment's first or last. The scrub checks only what the index lists. A rebuild now makes the replica compare every segment with the disk again. The second release has the same code. | `TestRecordsThatAnIndexRebuildLosesAreRepaired` |
| 12 | seed 201, on a saturated disk | A new voter did not join, so a drain did not end. | Its first chunk took more than 10 s to write. The leader then restarted the transfer, which discarded that work and queued more. The follower now reports that it is writing. | `TestSnapshotReachesADiskThatIsSlowerThanTheTransferTimeout` |

For finding 11, resetting the paging cursor alone would have been wrong: the cursor also tells a replica that a segment is closed, so it would have acknowledged appends to one again.

**One failure was the test's.** `TestHungFlushesAreReported` waited for "is not ready: .*disk", and then expected `/readyz` to fail. A flush is named
after 2 s, but makes the node not ready only after 5 s. A sequencer without a leader in between matches, and is ready again after the election.
That did not happen in 18 plain runs. With a forced election, all 6 runs matched early and 2 failed in the reported way. The test now waits for a flush of 5 s, which is stricter.

### Runs

No verified record had a violation. The first three runs were stopped without a verdict: one at finding 12, and two that hardly advanced at a load average of 1,700, while
other programs' writes made the status predict a full disk. All later runs had their data in memory (`/dev/shm`), where flushes take no time.

| Commit | Seeds | Faults | Published changes |
| --- | --- | --- | --- |
| before the fixes | 201 | 119 | 62,298 |
| 85e621f to 0f62a4d | 202 to 204, 206 to 209 | 287 | 1,208,950 |
| f74f5d3 | 301 to 305 | 234 | 403,654 |
| 67992e4 | 310 under the race detector; 311 | 90 | 35,302 |

### Changed and deleted tests

| Change | Verdict |
| --- | --- |
| `requireAllContentOn`, unchanged | **Weaker, and restored.** It read through the client while the peers were paused, but indexers now serve their own copies. It asks the survivor itself, and then deletes the slots. |
| `TestLargeChangesUnderIndexerFaults`, unchanged | **Broken, and restored.** It waited for a log line of the deleted index, and runs only with `-large`. |
| An equal change of a later epoch is `fenced`; `rm` and `import` need `--force`; exit codes of `save` and `status`; git's rules refuse a save; removals drain; idle writers renew; deltas use the operation's base | Each follows a documented change, and is asserted as exactly. |
| Routes left the token test; seven more message types are open to clients | As strict. `TestEachTokenCanMakeOnlyTheCallsOfItsRole` covers the calls, also through the tunnel. The messages are calls, lookups and renewals. |
| The tests of the Pebble index, checkpoints, hedging, content reads and head rounds | Their code is gone. Each property has a successor: models, crashes, damage, rebuilds, divergence, fuzzing. For the index's tests, only the names were compared. |
| `TestLookupsShareTheNextRequestAndNeverTheOneInFlight` | Obsolete: each lookup sends its own query. |

### Not checked by the fourth check

- Power loss and every duration, including that a slow indexer slows no other node.
- Goodput past capacity. The burst of readers caused timeouts, but no `overloaded`.
- Python's and the command line's `latest` and directory listings, `Update`, `history_mismatch`, and the closing of idle segments, which takes minutes.
- Histories beyond a million positions, where old outcomes leave an indexer's memory; eviction of content from a full disk; partitions during a membership change.

## The repeat after the last fixes

The same five runs, with seeds 401 to 405, passed at 50c9981 with 433 faults. Their data was in memory, so they exercised no real flush.

## The fifth check, at commit 0e601d3

A model that wrote none of the product checked what changed since the third release (85212ec). These three runs take 4.5 minutes together on 12 cores:

```sh
go test ./test/promises -v -timeout 20m -rounds 9 -seed 511 -run LargeCluster -duration 150s
go test ./test/promises -v -timeout 20m -rounds 9 -seed 512 -run LargeCluster -large -duration 120s
go test ./test/promises -v -timeout 20m -rounds 9 -seed 513 -run '^Test(ReadTier)?PromisesHold' -duration 30s
```

`TestLargeClusterPromisesHoldUnderFaults` has three shards, three aggregators, four resolvers and seven indexers, and so rounds, standbys, one cut requester,
a history resolver and a group of three. With `-large` it has 31 indexers and a control stride. Each round has a third of the earlier faults, and nine new ones.

| Promise | Check |
| --- | --- |
| All of the earlier checks', including `latest`, with requests relayed through indexers | the same clients and model |
| Outcomes continue when a standby or a substitute must take over | 100 new outcomes while these are killed or paused: two or all aggregators; the first, the last, the first three or all resolvers; a group and the leader; one node of each role |
| All resolvers can be replaced at once | four are added and four drained, while random nodes are killed |
| Followers get the exact history through gateways | three more Go followers, whose streams last a minute and so span faults |
| A broken writer harms only its own changes, and a position keeps its meaning in a rebuild | three writers send replicas two or three different changes to the contended paths; the first file of each published one is read back. It caught a running hash that ignores the record |

### Runs

No record had a violation, and no run stopped early. Only seed 506 had its data on a disk.

| Commit | Seeds | Faults | Published changes |
| --- | --- | --- | --- |
| 8ca16cd to c0a3b2b | 501 to 507 | 535 | 617,453 |
| 0e601d3 | 511 to 513 | 198 | 136,956 |

They hold 1,246,119 save requests, 535,304 answered reads, 9,484 follow streams and 30,681 records of broken writers.

**One slowdown is open.** With a group and the leader down, new HTTP outcomes fell from about 110 a second at position 10,000 to about 10 at 110,000.
Go clients, whose saves mostly applied, kept 750 to 1,200. The likely cause is the scan of the history for a conflict's winner; that was not confirmed.

### Replaced checks

| Change | Verdict |
| --- | --- |
| 5ffa83e: two preconditions of the simulated aggregator outage | As strict. One only adds a wait, and the other exempts a view that has no standby. Both mutants of the standby still fail, at seed 37. |
| 1e82801: a gap response that the caller abandoned counts as received | **Weaker, and restored.** The caller's retry could then hang unnoticed. The caller must receive each response again, and repeats that request with its longest timeout. Seed 19347 fails without that timeout, and passes with it. |
| `TestSilentQuorumIsLeftOnlyOnRecentAdvice`: 2 s instead of 0.4 s | It follows a documented change. **The 0.4 s bound is restored** for two silent replicas, where it still applies. |
| `TestRecurringSlownessClosesNoConnectionTwice`: one replica responds | **Narrower, and restored.** It runs with three slow replicas too. |
| The slot mocks report an outage to start the scan for winners | **Weaker, and strengthened.** They assume that the transport reports it. `TestEveryAgentGetsOutcomesAndWinnersWithoutAGroup` now also pauses the group, or cuts it off from its resolver. |
| The simulator's other changes since 9b99979 | They follow edited code in the mutants, and use the product's own readiness. They were only read. |

### Not checked by the fifth check

- Power loss, every duration, and behaviour past capacity.
- Partitions in the large cluster, more than 15 groups, and the upgrade.
- That a broken writer's change is published if two replicas share it: the record treats each as unknown.
- Content that does not decode, nodes of another history, and stalling clients.

## The fifth check repeated, at commit 4d63116

After the last changes to the writer's failover and its search for the leader, the same three commands ran with seeds 521 to 523, beside the mutation tests.
They injected 153 faults, and no record had a violation. The list above still applies.

Power loss was run apart from this check, at commit 88f49a5. All 18 machines of a cluster lost their unflushed writes three times, under 200 campaign agents at 1,000 saves/s.
All 70,367 changes verified, and no save was refused or unanswered. Recovery was slow: the outcome p99 was 49 s. The one load machine, which also ran the backlog of builds, was 98% busy.
