# `save` dropped the tracked, ignored files of a renamed directory

**Found by** an independent tester (a model) of the write path.

**Symptom.** After `mv parser syntax`, `save` deleted `parser/testdata/expected.log`, which matches `*.log`, and did not add its new path. `--include` was refused.

**Cause.** At its new path the file is untracked, so the rule applies, and no check for split moves saw ignored paths.

**Fix.** A scan with deletions pairs them with the ignored children of untracked directories, by name. A pair is a move if the same rename maps another deletion to an added file.
It is one too if a rule matches the source, and the target has its inode, or its content while the source's directory is absent. `save` refuses, and `--include` adds exactly those files.

**Rejected.** Publishing the file unasked, since it is ignored. Searching ignored directories, which hold copies of the sources and can be large.

**Cost.** A scan with deletions lists the untracked directories again. A move of single ignored files into a tracked directory is still a deletion, as the manual says.

**Tests.** `TestSaveRefusesToDropAnIgnoredFileOfARenamedDirectory`, `TestSaveDeletesAMovedIgnoredFileIfItsPathIsGiven`, `TestSaveDeletesAFileThatHasAnOmittedCopy`.
