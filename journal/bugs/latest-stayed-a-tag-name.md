# `latest` stayed a tag name after the tag was deleted

**Found by** an independent tester (a model) of operations, as a lead.

**Symptom.** A cluster was upgraded with a tag `latest`. After that tag was deleted, every read at `latest` was `not_found`.

**Cause.** The view's flag for that tag was set once, with the history ID, and never cleared.

**Fix.** The leader clears it, unless the tag is set again before that view applies.

**Cost.** A running Go client learns it with its next view, within 45 s.

**Test.** `TestDeletingAnOldLatestTagRestoresThatName`.
