# A directory import took unedited assume-unchanged files for edited ones

**Found by** an independent tester (a model) of the tools.

**Symptom.** Such a file with `eol=crlf` or a clean filter was stored in its cleaned form. A deleted one stayed despite `--replace --gitignore=false`. 40,000 of them took 12 s instead of 2 s.

**Cause.** A regression of [another fix](import-published-a-skip-worktree-edit.md). Every listing compared each flagged file with its blob, and both bits counted as a sparse working tree.

**Fix.** A file is unedited if it has the index's cached modification time and size, or the blob's hash apart from CRLF. The result is computed once. With `--gitignore=false`, only skip-worktree keeps an absent file.
`git hash-object` was rejected: it runs the filter programs that the source's configuration names.

**Cost.** A flagged file with a clean filter counts as edited once its modification time changes. A warning names it. The 40,000 files take 2.8 s, against 2.2 s before both fixes.

**Tests.** `TestDirectoryImportTakesUneditedFlaggedFilesFromDisk`, `TestDirectoryImportOfIgnoredFilesDeletesAnAssumeUnchangedFile`.
