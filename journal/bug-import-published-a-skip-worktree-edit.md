# A directory import published edits that git leaves out

**Found by** an independent tester (a model) of the tools.

**Symptom.** A local password in a tracked file with the skip-worktree or assume-unchanged bit was imported, although `git add .` keeps the committed version.

**Cause.** The skip-worktree bit counted only for absent files, and the other bit was not read.

**Fix.** Such a file has the index's mode and content, and a warning names it if it differs on disk. Leaving it out was rejected: a first import would lack a tracked file.

**Cost.** Each listing reads these files from git and from disk. The index's content has no filter applied, such as CRLF conversion.

**Tests.** `TestDirectoryImportTakesTheIndexVersionOfFlaggedFiles`.
