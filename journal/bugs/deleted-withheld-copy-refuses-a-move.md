# A deleted withheld copy makes `save` refuse an edited move (open)

**Found by** an independent tester (a model) of the checkout fixes.

**Symptom.** A withheld `build/` with near copies of sources was deleted. An edited move of a source was then refused, and the message did not name `build`. Nothing is lost.

**Cause.** The moved file has the name and most sampled lines of the absent one, as that file would if it returned with an edit.

**Fix.** Only of the message, which names the absent paths. Its `--include` command saves the move.

**Failed attempt.** Recording the lines of a near copy that no tracked file had, and refusing only a file with one of them, was undone. A tester found two faults:

- It published a secret whose line had gained a comma, and one that had also been an unsaved edit of a tracked file. That is worse than this refusal.
- Each change of a withheld log made a scan read every tracked file: 3.8 s instead of 0.5 s for 34,426 files.

`TestNearCopyIsRefusedIfItsSecretLineIsEdited` and `TestNearCopyIsRefusedIfItsSecretWasAnUnsavedEdit` cover the first.

**Rejected, not tried.** An exemption for the name of a deleted tracked file would publish a secret that returns while its template is deleted.

**Test.** `TestKnownIssueDeletedWithheldCopyRefusesAnEditedMove`.
