# An interrupted save applied twice after `gc`

**Found by** an independent tester (a model) of mounts, checkouts and reverts.

**Symptom.** A killed save applied and was reverted. After `gc`, `save --rebase` applied it again, without a conflict.

**Cause.** Only new files got `outcome_expired`, because a repeated edit would lose by its base. But the sync after that loss found the old content, and moved the base.

**Fix.** Every path of the save gets the conflict, unless an unchanged base proves that it lost. If the store has exactly the saved content, that version becomes the base instead.

**Cost.** A save that lost, all of whose files have changed, needs `--resolved`.

**Test.** `TestExpiredSaveDoesNotUndoItsRevert`.
