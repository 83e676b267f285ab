# A directory import published edits that git leaves out

**Found by** an independent tester (a model) of the tools.

**Symptom.** A local password in a tracked file with the skip-worktree or assume-unchanged bit was imported, although `git add .` keeps the committed version.

**Cause.** The skip-worktree bit counted only for absent files, and the other bit was not read.

**Fix.** Such a file has the index's mode and content, and a warning names it if it differs on disk. Leaving it out was rejected: a first import would lack a tracked file.

**Cost.** An edited file gets the index's content without any filter, such as CRLF conversion. The first fix [took unedited files for edited ones](import-took-unedited-flagged-files-for-edits.md).

**Tests.** `TestDirectoryImportTakesTheIndexVersionOfFlaggedFiles`.
