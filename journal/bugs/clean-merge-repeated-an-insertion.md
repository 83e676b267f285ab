# A clean merge repeated an insertion

**Found by** the random comparison of the merge with `git merge-file`.

**Symptom.** Both sides inserted one line between repeated lines, and a clean merge stored it twice.

**Cause.** Repeated lines allow several shortest diffs, so the two sides' diffs put the insertion at different offsets.

**Fix.** If both sides add the same line, which the base lacks, and no unique line of the base lies between the two edits, they form one region. That is a conflict unless both made it equal. A union merge does not join them.

**Cost.** In 10,000 random merges with half of the lines repeated, clean results that differ from git's fell from 1 to 0, and conflicts that git does not have rose from 19 to 25. Without repeated lines nothing changed.

**Still open.** A common insertion of a line that the base already has elsewhere can still be doubled. 19 of those merges are clean where git conflicts, as before.

**Test.** `TestCleanMergeDoesNotRepeatACommonInsertion`.
