# Four kinds of edit were dropped by a sync

**Found by** an independent tester (a model) of the work tools.

**Symptom.** A sync silently dropped the execute bit of a file that both sides added, unsaved files below an arriving submodule or ignore rule, and an unsaved deletion on the way to an earlier position and back.

**Cause.** The mode was merged against an absent base. Any directory passed for a submodule. Only rules that exposed files were compared. A deletion existed only as a base without a file.

**Fix.** Of two added files the executable one gives the mode. Unsaved files block a submodule. A deletion is recorded while its version is newer than the position. Newly ignored files are recorded and named, `--include` saves them, and `save` refuses to delete a file that has the name or content of one.

Keeping those files as edits was rejected: a rule that arrives for `.env` would not stop its publication.

**Cost.** A deleted submodule directory is now an edit that a sync keeps. Newly ignored build output is named until it is deleted or excluded.

**Test.** `TestSyncKeepsTheExecuteBitOfEitherAddition`, `TestSubmoduleDoesNotHideUnsavedFiles`, `TestArrivingIgnoreRuleDoesNotHideUnsavedFiles`, `TestUnsavedDeletionSurvivesAPositionBeforeItsFile`.
