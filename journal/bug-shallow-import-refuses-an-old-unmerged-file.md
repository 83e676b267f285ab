# A shallow import refuses an old unmerged file

Open. It remains of [a bug](bug-shallow-import-refused-unmerged-files.md) that an independent tester (a model) of import found. A plain import from a clone without the last imported commit
refuses an agent's unmerged file that is older than a merged edit, or than an import by an earlier release. `git fetch --unshallow` resolves it.

The reuse record is one position, so every older file may have been in the missing commit. f23ab09 accepts such a file, but accepting it would also keep a merged file that upstream deleted.
No fix was tried: it needs a stored list of the paths that each import skipped.

Test: `TestKnownIssueShallowImportRefusesAnOldUnmergedFile`.
