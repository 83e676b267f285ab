# `save` misjudged absent withheld paths

**Found by** an independent tester (a model) of the checkout fixes.

**Symptom.** A withheld directory that was outside the checkout during one scan was published from a copy. After a withheld file was deleted, each small file with its license header was refused. In a copy of a checkout, an unrelated file with a withheld file's name was refused.

**Cause.** An absent directory lost its samples, and an absent file's sample counted for ever. A changed inode counted as a move.

**Fix.** Both keep their samples until the path is ignored again, and the refusal names them. A resemblance to an absent file also needs its name, its hash, or a shared line that no tracked file has. A file that has the same content at the same path has not moved. An expiry was rejected, because it would publish a secret that returns later.

**Cost.** The samples of a deleted directory stay in the state. A resemblance to an absent file reads tracked files until the shared lines are found.

**Test.** `TestCopyOfAnAbsentWithheldDirectoryIsRefused`, `TestPublishedLinesOfADeletedWithheldFileRefuseNothing`, `TestCopyOfACheckoutDoesNotCountAsAMoveOfItsWithheldFiles`.
