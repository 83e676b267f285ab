# `save` dropped the tracked, ignored files of a renamed directory (partly open)

**Found by** an independent tester (a model) of the write path.

**Symptom.** After `mv parser syntax`, `save` deleted `parser/testdata/expected.log`, which matches `*.log`, and did not add its new path. `--include` was refused.

**Cause.** At its new path the file is untracked, so the rule applies, and no check for split moves saw ignored paths.

**Fix.** If a deleted file is ignored and its directory is absent, the scan searches the ignored files of untracked directories for its recorded inode and its name. `save` refuses, and `--include` adds exactly those files.

**Failed attempt.** Pairing deletions with ignored files by name, if the same rename mapped another deletion to an added file. An independent tester (a model) of checkouts broke it:
two services that both had `main.py` made the advice publish a `.env` that was never tracked, and the pairing took quadratic time and memory.

**Still open.** A file that is empty, has no recorded inode, is in an ignored directory, or whose rule moved with it.

**Rejected.** Publishing the file unasked, since it is ignored. Searching ignored directories, which hold copies of the sources and can be large.

**Cost.** A scan with such a deletion lists the untracked directories again. A move of single ignored files into a tracked directory is still a deletion, as the manual says.

**Tests.** `TestSaveRefusesToDropAnIgnoredFileOfARenamedDirectory`, `TestSaveDeletesAMovedIgnoredFileIfItsPathIsGiven`, `TestSaveDeletesAFileThatHasAnOmittedCopy`,
`TestSaveOmitsAnUntrackedIgnoredFileWithTheNameOfADeletedOne`, `TestIncludingARenamedDirectoryAddsOnlyItsTrackedIgnoredFiles`, and the expected failure `TestKnownIssueSaveDeletesAFileThatMovedToAnOmittedPath`.

Another tester (a model) found three more cases with a recorded inode: the file has a tracked hard link, the old directory was created again, or the rename is saved in parts. No fix was tried. The expected failure runs the second.
