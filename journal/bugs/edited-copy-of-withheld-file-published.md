# An edited copy of a withheld file was published

**Found by** an independent tester (a model) of the checkout fixes.

**Symptom.** After `cp -r api worker` and an edit of `worker/.env`, `save` published that file.

**Cause.** A copy was recognized only by equal name and content.

**Fix.** An entry records whether the former rules ignored its name at any depth. While that path exists, untracked paths of its name are withheld. After an anchored rule such as `/api/.env`, an edited copy is still a new file, as it was under that rule.

**Cost.** An unrelated new file of that name needs `--include`.

**Test.** `TestEditedCopyOfAWithheldFileIsWithheld`, `TestWithheldContentIsNotSavedFromAPathThatWasNeverIgnored`. [A later fix](save-guessed-about-withheld-copies.md) replaced this one.
