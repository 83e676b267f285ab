# Nodes deleted the last copies while the status said that the archive was lost

**Found by** independent testers (models) of repair, of the archive and of disks. A reviewer (a model) found the further sites by reading.

**Symptom.** Applied files became unreadable for good after one fault, in three ways:

- The archive was emptied. The status listed that, further saves filled the disks to half, and the log servers trimmed.
- One object was lost after indexers had been added. The leader concluded "no node has a copy" and resumed trimming, although all three log servers had the data.
- After `backup --rebuild` had returned, the volume was unmounted. The leader wrote a new archive below the mount point, and the nodes trimmed.

**Cause.** An emptied archive recorded no damage, because "an unmounted directory has lost nothing". The hold ended on a verdict that only the nodes of one job gave.
The last poll of `--rebuild` renewed its consent, which only the next cycle cleared. The indexers' purge, `LoadCheckpoint` and the sequencers' trimming ignored the hold.

**Fix.** `Damage.HoldsTrimming` decides every deletion.

- A missing or foreign claim is recorded as damage before the failure is reported. The first check after the objects return clears it.
- The automatic verdict is gone. `cluster accept-data-loss archive` ends a hold, and is refused until a rebuild has failed. Its Raft command names the damage's description, so a later loss holds again.
- The consent of `--rebuild` lasts 5 s from a poll, and is spent once the archive has the claim.

A more accurate verdict was rejected: a rebuild succeeds or fails as a whole, so one trimmed record would release all other copies.

**Cost.** An unrepairable loss stops saves once the disks are full, until an operator consents. An unmounted archive holds trimming too.
A verdict that 112acfd3 stored counts as a consent after the upgrade, because the field is the same; that release has already resumed trimming.
What is trimmed between a loss and its detection is still gone. Saves cause a checkpoint within 20 s, which finds an emptied archive, but a single lost object can stay unnoticed for an hour, and a corrupt one for a day.

**Tests.** `TestEmptiedArchiveHoldsTrimmingUntilItReturns`, `TestOnlyAnOperatorEndsTheHoldIfNoNodeHasACopy`, `TestAcceptanceDoesNotCoverALaterLoss`, `TestRebuildCommandClaimsAnEmptyArchiveOnlyOnce`,
`TestLaggingSlotsKeepTheirTablesDuringAHold`, and the simulator's `TestArchiveLossDuringRepairs`. The simulator's nodes had no hold at all; they now use `archive.Tracker`.
