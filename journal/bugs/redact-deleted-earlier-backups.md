# `redact` deleted the backups from before the secret

**Found by** an independent tester (a model) of the archive. A reviewer (a model) added the case of a pin.

**Effect.** The redaction of a version at position 5 deleted the backup at position 2, which after a plain `gc` was the only copy of its positions. A restore that still copied such a point blocked `redact`.

**Cause.** A purge dropped every restore point of an earlier generation. A generation says nothing about what a point holds.

**Fix.** The retention lists its purges, each with a generation and a first position, which is 0 for `gc --now`. `Purges.AffectsCheckpoint` decides for points and for pins.
A purge covers the earlier ones that begin at or after its position, so the list stays short. Beyond 256, the two oldest merge into one that affects all that either did.
A stored retention without the list affects all positions, as it did.

`gc --now` after a redaction used to have nothing to do, because the redaction had dropped every point. It now takes a new generation if collected history may remain in one.

**A bug that the first fix widened.** The plan narrows the range to the versions that it finds, and it cannot find collected ones. A backup with only such a version then survived, with the secret.
Another tester (a model) had shown that for a range whose rest was already redacted, and predicted the general case. If the requested range begins below the oldest position,
the redaction now also purges, from that position on, the points that have not collected it. `TestRedactionOfAPartlyCollectedRange` shows it.
That test also covers a third tester's find: the plan omitted a later edit whose change was collected. It now lists the first retained version after the range.

**Rejected.**

- Comparing with the redactions in the view. A collection drops a redaction, possibly before its purge or while a pin blocks that.
- Using the same predicate for the base of a rebuild, as the review proposed. A rebuild from a point before the secret would upload the secret again from a node that has not purged it, and no later purge would drop that checkpoint.

**Cost.** A damaged point is judged by its position alone, against all past purges, since it may hide which objects it names.

**Tests.** `TestRedactionKeepsTheBackupsFromBeforeItsVersions`, `TestOnlyAPinWithPurgedContentBlocksAPurge`, and the simulator's check of each purge, with a mutant.
