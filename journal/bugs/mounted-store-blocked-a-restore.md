# A store that is a mount point blocked a restore

**Found by** an independent tester (a model) of backups, restores and upgrades, as a lead. It then repeated on real processes.

**Symptom.** With a volume at `resolver/` or `slots/`, every indexer restarted for ever after a restore, with `device or resource busy`.

**Cause.** A node deletes those stores when it joins a restored history, and a mount point cannot be deleted.

**Fix.** An emptied mount point counts as deleted.

**Limits.** From the code: a mount point cannot be renamed either, so a node fails with the same error when it sets a damaged or outdated `raft/` or `resolver/` aside.
Moving the files one by one would not be atomic, and a crash could leave half a Raft state. The manual therefore says where to mount a volume.

For a store behind a symlink, a restore deletes only the link, and the store is rebuilt in the node's directory. That loses nothing, and the target may belong to the original of a copy.

**Cost.** None.

**Tests.** `TestRestoreAcceptsAMountedStoreOnlyIfItIsEmpty`. A restore with bind mounts at all five stores failed before the fix, and passes with it.
