# A shallow import refused an old unmerged file

**Found by** an independent tester (a model) of import. It remained of [another bug](shallow-import-refused-unmerged-files.md), and was a regression against f23ab09.

**Symptom.** A plain import from a clone without the last imported commit refused an agent's unmerged file that was older than a merged edit.

**Cause.** The reuse record is one position, so every older file might have been in the missing commit.

**Fix.** An import lists the older files that its commit lacks. Tags cannot hold paths, so it saves them as assertions, which give no file a new version, and a tag names those changes.
Listing the skipped files was rejected: every merge has many, while this list is empty if upstream merges whole exports.
Beside another repository no list is written, because it would hide that repository's deletions.

An earlier release wrote no list, and its store is the same whether or not the commit had an agent's file. So one import after the upgrade may need that commit.

**Cost.** One tag in every import while such files stay unmerged, and [a change if their list differs](import-repeated-its-path-list.md). An import holds the entries of its surplus files in memory.

**Tests.** `TestShallowImportKeepsUnmergedFilesThatAreOlderThanAMergedOne`, `TestShallowImportKeepsFilesThatAreOlderThanTheFirstImport`, `TestAnotherRepositoryDoesNotHideADeletionFromAShallowImport`.
