# A clean merge repeated an insertion

**Found by** the random comparison of the merge with `git merge-file`.

**Symptom.** Both sides inserted one line between repeated lines, and a clean merge stored it twice.

**Cause.** Repeated lines allow several shortest diffs, so the two sides' diffs put the insertion at different offsets.

**Fix.** If both sides add the same line, which the base lacks, and no unique line of the base lies between the two edits, they form one region. That is a conflict unless both made it equal. A union merge does not join them.

**Cost.** In 10,000 random merges with half of the lines repeated, clean results that differ from git's fell from 1 to 0, and conflicts that git does not have rose from 19 to 25. Without repeated lines nothing changed.

**A line that the base has elsewhere** could still be doubled. Joining those edits too made the comparison with git fall below its bound of 99%, because both sides often add a common line by chance.
They are now joined only if a diff of the two sides pairs the two copies. In 5,000 such merges, conflicts that git does not have rose from 13 to 22, and no clean result differs from git's.

**Tests.** `TestCleanMergeDoesNotRepeatACommonInsertion`, `TestCleanMergeDoesNotRepeatAnInsertionThatTheBaseHasElsewhere`.
