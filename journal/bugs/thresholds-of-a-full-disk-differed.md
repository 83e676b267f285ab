# The thresholds of a full disk differed between its users

**Found by** independent testers (models) of capacity, disks and recorded histories.

| Symptom | Cause | Fix |
| --- | --- | --- |
| With a budget of 256 MiB, a file of 127 MiB could never be saved, although a checkpoint covered every stored record. | Trimming stopped at half of the budget, whatever record waited. | A log server trims until the largest waiting record fits. The leader names a record that it could place nowhere, because no log server receives that one. |
| `status` named neither the disk nor the refusal while all saves were refused. | It warned below 10% free, but saves stop at the reserve of 16 MiB. The leader's refusal had no line. | Both use the reserve, and the refusal is listed. |
| With full disks, an idle agent waited for its whole timeout and got `unavailable`. | Only a log that was already waiting for a segment knew of the condition. | The client remembers the leader's report for 2 s, and refuses the records of all its logs with `overloaded`. |
| On hosts with one disk, an outage of the archive and a restart stopped the cluster for good. | Log servers stopped at the reserve, but indexers wrote rows until nothing was free. No sequencer could then start. | Indexers and resolvers stop at three quarters of the reserve. They can fetch their data again. |

**Options that were dropped.** Always keeping room for the largest legal record would make a small disk trim every covered record at once, and those are the copies that a rebuild of the archive needs.
Withdrawing a record that a log has already accepted would need proof that no replica stored it, and the sequence would have to be taken back in every client.

**What remains.** The first record that a gateway accepts after the disks have filled still waits, and its request ends with `unavailable`. That is true: it is applied once there is space.

**Cost.** One `statfs` for each write of a table (128 KiB) or of the history. An indexer or resolver has 12 to 192 MiB less for its data.

**Tests.** `TestCoveredFilesAreTrimmedForARecordThatCanFit`, `TestRecordGetsASegmentOnlyWhereItFitsOnTwoDisks`, `TestStatusNamesTheDiskThatStopsAllSaves`, `TestFillingDisksAreProblems`,
`TestOpenLogRefusesRecordsWhileAnotherWaitsForSpace`, `TestRowsLeaveTheSpaceThatAStartNeeds`, `TestHistoryLeavesTheSpaceThatAStartNeeds`.
