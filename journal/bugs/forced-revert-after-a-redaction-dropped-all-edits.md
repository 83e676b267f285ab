# A forced revert of a redacted version dropped unrelated edits

**Found by** an independent tester (a model) of the clients.

**Symptom.** After `redact`, `revert` said that a text file "cannot be merged by lines" and advised `--force`. That restored the whole earlier file, without another agent's edit of a distant line.

**Cause.** An unreadable input had the reason of a binary file, whose conflict is the whole file.

**Fix.** If the current file is text, the reason is `unreadable`, which `--force` does not override.

**Cost.** Such an edit is undone by hand.

**Test.** `TestForcedRevertOfARedactedVersionKeepsLaterEdits`.
