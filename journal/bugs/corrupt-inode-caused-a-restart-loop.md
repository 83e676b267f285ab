# A corrupt inode caused a restart loop

**Found by** an independent tester (a model) of the stores, with `debugfs clri` on ext4.

**Symptom.** A node restarted for ever after damage to the inode of a resolver's chunk, the record index's manifest, `slots` or `node.state`, and stayed degraded after damage to `slots/MANIFEST`. `status` gave no remedy, and for the chunk no cause.

**Cause.** The [repairs](read-error-is-not-repaired.md) delete or replace the damaged file, but a corrupt inode also fails `unlink` and `rename`. Their tests injected only read errors.

**Fix.** The parent of such a file can still be renamed, so the three recomputable stores move it to `undeletable-*` and rebuild.
An entry of the data directory itself has no such parent, so the node exits. It reports any exit on a damage error to the sequencers, with the remedy, and is replaced like any node that is down.

**Rejected.** Keeping the process up with an unusable disk, as on a full one: a restart is what repairs most damage, and a transient `EIO`.

**Cost.** `undeletable-*` stays until `fsck`. The report delays such an exit by up to 3 s.

**Tests.** `TestIndexWithACorruptInodeIsRebuilt`, `TestManifestWithACorruptInodeIsReplaced`, `TestStoreWithACorruptInodeIsDiscarded`, `TestStatusGivesTheRemedyForDamageThatStopsANode`.
