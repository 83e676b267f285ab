# `save` deleted a renamed submodule (partly open)

**Found by** an independent tester (a model) of the tools.

**Symptom.** After `mv old new` of a submodule's directory, `save` published only the deletion, with exit code 0.

**Cause.** Only an equal name connected a deleted submodule with an empty directory or a nested repository.

**Fix.** Syncs and scans record the directory's inode and birth time. `save` refuses the deletion if that directory is at another unignored path and has nothing to save,
and prints `cutlog mv` and the command that deletes it. A renamed directory with new files is saved as those files.

**Rejected.** Refusing beside any new empty directory, which an unrelated `mkdir` would trigger. The inode alone, which the next new directory reuses.

**Still open.** Without a recorded identity, the rename equals a deletion and a `mkdir`: after a copy, without birth times, and before the first scan of a copied or upgraded checkout.

**Cost.** A scan reads each submodule's birth time. A sync that creates submodules waits up to 10 ms in each batch, so that a reused inode gets a later birth time.

**Tests.** `TestSaveRefusesToDropARenamedSubmodule`, `TestSaveDeletesARenamedSubmoduleOnlyIfItsPathIsGiven`, `TestSaveReplacesARenamedSubmoduleWithItsFiles`,
and the expected failure `TestKnownIssueSaveDeletesARenamedSubmoduleWithoutARecordedInode`.
