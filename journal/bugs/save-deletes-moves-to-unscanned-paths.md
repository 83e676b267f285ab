# `save` deleted a moved submodule, and a file moved outside the prefixes

**Found by** an independent tester (a model) of checkouts and tools.

**Symptom.** `save` publishes only the deletion, and exits with 0. The submodule gets no warning.

**Cause.** The scan lists neither empty directories nor files outside the prefixes, so the check for split moves sees no target.

**Fix.** `save` refuses, and names the commands for the move and for the deletion alone. A deleted submodule counts as moved if an untracked directory with its name is empty or a nested repository.
A deleted file counts as moved if a file outside the prefixes has its inode or its content, and no added file has that content.

**Rejected.** Equal names outside the prefixes, which unrelated files such as `README.md` share. The inode alone, which records lack on tmpfs and just after a write.

**Regression.** The first version also searched ignored directories. A tester (a model) had a virtual environment with a copy of the sources there: a plain deletion was refused, and took 3.4 s instead of 0.06.

**Not covered.** A submodule that gets another name needed [its own fix](save-deleted-a-renamed-submodule.md).

**Cost.** A deletion beside an equal, unignored copy outside the prefixes needs an exclusion. A save with deletions reads the unignored files outside the prefixes.

**Tests.** `TestSaveRefusesToDropAMovedSubmodule`, `TestSaveRefusesHalfOfAMoveBeyondThePrefixes`.
