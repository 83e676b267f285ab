# A directory import stored the filtered form of an unedited flagged file (partly open)

**Found by** an independent tester (a model) of the tools.

**Symptom.** An unedited skip-worktree or assume-unchanged file with a clean filter was stored as its blob, such as a Git LFS pointer, once its modification time had changed. A warning called it edited.

**Cause.** [Only the cached stat data](import-took-unedited-flagged-files-for-edits.md) showed that such a file was unedited.

**Fix.** A file is also unedited if the index has the LFS pointer of its content, which is a function of its SHA-256 and size.

**Still open.** For another filter, only its program can tell an edit from the smudged form, and an import runs no program that the source's configuration names.
Taking the file from disk would publish the local passwords that these bits hide. `ident` and `working-tree-encoding` need no program, but were not tried.

**Cost.** Two more hashes for each flagged file that differs from its blob.

**Tests.** `TestDirectoryImportTakesAnUneditedFlaggedLFSFileFromDisk`, whose pointer follows the specification and is not from `git lfs`,
and the expected failure `TestKnownIssueImportStoresTheFilteredFormOfATouchedFlaggedFile`.
