# Drains, moves and retirements abandoned the last copies

**Found by** an independent tester (a model) of repair.

**Symptom.** With an emptied archive, three log servers were down for 30 s in turn. Spares replaced them, and each deleted its intact directory when it returned.
With one flipped bit in the archive, the retirement of a shard deleted three intact copies. After the log servers had lost their disks, replaced indexers deleted the last cached copy of a file.
Separately, a shard with two dead members and one spare was never retired, so its returning member never rejoined.

**Cause.** A spare skips what a checkpoint covers, and its proof counts that as held. An indexer's proof covers rows and not content. Only a retirement looked at the archive, and only at a listing.
It also skipped any shard with a drain.

**Fix.** `copyGuard` is the last condition of every change of the view after which a node deletes data. It requires no hold, and a check that began after the step's own proof.

| Step | Check |
| --- | --- |
| The end of a drain, a forced removal, a retirement, the end of the embedded resolvers | a read of every object |
| A move of slots, or of an indexer to another group | a listing |
| A rejoin, the end of a substitute resolver | no hold |

Indexers also wait while some shard has no member that holds all its records. The slots of a group that is all down still move at once. A full disk is no failure during a hold, and no healthy node moves for its zone.
A retirement removes the shard's draining servers too. `node remove --force --accept-data-loss` skips the guard for a node that is down.

The first design had a drain wait for a checkpoint of its start. That is unnecessary, because the spare copies all that is not covered, and it can deadlock: the failure may be what stops checkpoints.
A listing for drains was rejected, because three replacements in turn then lose a corrupt object exactly as a retirement did.

**Cost.** Each removal reads the whole archive, without pacing; removals that overlap share a pass. [A large archive is now read less often](removals-reread-the-archive.md). The spare serves meanwhile, so redundancy does not wait.
During an outage of the archive no drain ends, and a forced removal needs `--accept-data-loss`. A shard can have three draining servers, so it then gets at most three new members.

**Tests.** `TestArchiveLossDuringRepairs` checks every 5 ms of simulated time that some server of the view can read each record which the archive has lost. Its mutants restore each old behaviour.
`copy_guard_test.go` has one test for each step. The simulator's forced removal before a lost record ran with an unreachable archive; it now requires the wait, and continues with an archive that takes no upload.
