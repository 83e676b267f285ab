# An unreadable rule file counted as empty

**Found by** an independent tester (a model) who followed leads from the code.

**Symptom.** At a position whose `.gitignore` was redacted, a sparse checkout had no rules, and `save` published an ignored file. Merges likewise ignored an unreadable `.gitattributes`.

**Cause.** `ReadStoredFiles` and the rebase dropped files that do not decode.

**Fix.** It is an error that names the file, and in a rebase a conflict. The sync stays unfinished, so no save runs until a sync to another position.

**Cost.** A sparse checkout cannot reach such a position. While the head's rule file does not decode, merges below it fail until `put` replaces it.

**Test.** `TestRedactedRulesAboveAPrefixAreAnError`, `TestRebaseNeedsReadableAttributes`.
