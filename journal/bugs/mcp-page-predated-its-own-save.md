# An MCP page without `at` predated the session's own save

**Found by** an independent tester (a model) of recent fixes.

**Symptom.** After an unfinished read with `at`, and then a save, a call with only `offset` returned the old position's content.

**Cause.** The continuation of a read with `at` never expired.

**Fix.** A save drops those continuations. A read of the head still continues in its tree, so that a deletion makes it skip no file.

**Cost.** After a save, a historical read must repeat `at`.

**Test.** `TestSessions/read_the_head_after_a_save,_despite_an_unfinished_listing_with_at`.
