# Every store against every disk fault

Several bugs were a fault that one store handled and another did not, so a model went through all pairs.
**Run** means an injected fault in a test, or real processes. **Read** means only that the code was read.
A cell that was wrong says **fixed**, and names its test. [The bug entries](bugs/README.md#disks-and-stores) have the causes.

| Store | Failed flush, then restart | Read error | Deleted or replaced while open | Older copy over newer files | Copy of another history or node | Power loss after creation |
| --- | --- | --- | --- | --- | --- | --- |
| Raft log | Run, **fixed**: `TestFrameOfAFailedFlushSurvivesRestartAndReboot` | Run, **fixed**: `TestReadErrorIsDamageOnlyIfItRepeats` | Run, **fixed**: `TestLostLogFileStopsTheStorage` | Run. Stopped: restored by its peers. Running: **fixed**, same test | Run, **fixed**: `TestDirectoryWithFilesOfTwoHistoriesIsRefused` | Run: intact |
| Raft snapshots and tables | Run for a table: exits, and keeps its state. Read for the manifest: each start writes a new one | Run, **fixed**: as the log | Run, also under load, **fixed**: `TestChangedDirectoryStopsTheStorage`, `TestFlushOfADeletedStoreFails` | Run, with the log | Run, with the log | Run: intact |
| Log files | Run: the record is not claimed | Run, **fixed**: `TestReadErrorInAScanCostsOnlyItsRecordsWhileItLasts` | Run, **fixed**: `TestLostCurrentFileTakesNoMoreRecords`, `TestDeletedIndexedFilesAreReportedWithoutTheScrub` | Run. Stopped: repaired. Running: **fixed**, same test. From before the disk was emptied: refused, and the missing remedy **fixed**: `TestMixedCopiesAreRefusedWithARemedy` | Run, **fixed**: as the Raft log | Run: intact |
| Record index | Run with a table that cannot be created, **fixed**: `TestFailingIndexFlushDoesNotBlockTheStop` | Run, **fixed**: `TestReadErrorInTheIndexStartsARebuild` | Run, **fixed**: `TestIndexThatIsDeletedWhileOpenIsRebuilt` | Run: no record is lost | Read: it names other log files, and is rebuilt | Run: intact |
| Resolver | Run, **fixed**: `TestBlocksOfAFailedFlushAreResolvedAgain` | Run. `EUCLEAN` **fixed**: `TestCorruptFileSystemMetadataIsDamage` | Run, **fixed**: `TestChunkThatIsLostWhileOpenIsDamage` | Run: rebuilt | Read: refused by the markers | Run: an exact earlier position |
| Indexer | Read: the table is deleted and written again. Run with failing writes, whose report is **fixed**: `TestFailingFlushIsAProblemWhileItLasts` | Read for tables: rebuilt. Run for the manifest, **fixed**: `TestUnreadableManifestDeletesSlots` | Run, **fixed**: `TestDirectoryThatIsDeletedWhileOpenIsDamage` | Run, **fixed**: `TestReplacedTableOfEqualSizeIsDamage`, `TestRebuildReusesNoTableName` | Run with its whole directory, **fixed**: as the Raft log | Run: an exact earlier position |
| Node state | Read: renamed only after its flush | Run, **fixed**: `TestUnreadableStateFileIsDamage` | Run, **fixed**: `TestUnwritableOrDeletedDataDirectoryIsAProblem` | Run on a log server: harmless | Run, **fixed**: as the Raft log | Run: intact. Read: a new directory's parents were not flushed, **fixed**: `TestContentAndEveryNewNameAreFlushed` |
| Cluster file, keys, tokens | Run, **fixed**: `TestFailedFlushKeepsTheOldContent` | Read: the start fails with the path and the error | Read: only a start reads them | Read: the committed view supersedes the file, and revocations are only added | Read: another cluster's ID is refused | Run, **fixed**: `TestClusterFilesAreNotWrittenInPlace` |

`EUCLEAN` and `EBADMSG` were injected only into the resolver. All stores take their list of errors from `disk.IsDamageError`.
The markers are those of [bugs/old-history-overwrites-cluster.md](bugs/old-history-overwrites-cluster.md). They tie a store to a history, and a whole data directory to a node.

The runs on real processes applied four faults to each of `raft`, `log`, `index`, `slots` and `resolver`: a deletion under load, and an older copy over a running node,
a stopped one, and one that had been rebuilt. Each then restarted the node, stopped one of its peers, and compared every file and receipt.
19 of 20 recovered, with at most one further start. The other is the refusal in the table.

An indexer that could not write its slots grew to 536 MiB in 90 s of load with files of 64 KiB, and by 54 MiB in the next 150 s. Its peer stayed below 300 MiB.
It listed the problem, and recovered once it could write.

## What the checks do not cover

- A resolver notices a lost file at its next write or read of it, not while it is idle.
- A file that is overwritten in place with bytes of the same length is found by checksums: at a read, a scrub or the next start.
  Nothing reads the earlier frames of a Raft log file until the next start.
- Only Linux drops the cached pages of a failed flush for the log files and the resolver.
- A crash during the creation of a cluster, before its first save, leaves a directory that must be emptied.
