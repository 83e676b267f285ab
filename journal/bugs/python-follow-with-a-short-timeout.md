# A Python follow with a short timeout failed on an idle cluster

**Found by** an independent tester (a model) of the interfaces.

**Symptom.** With a `timeout` of 1 s or less, `list_history(follow=True)` raised `unavailable` on a healthy cluster.

**Cause.** The socket's timeout was at most the client's, and an idle follow gets a line about once a second.

**Fix.** A follow's socket waits at least 3 s for a line, the grace that a response's headers already have.

**Cost.** With a timeout under 3 s, a follow notices a silent gateway only after 3 s.

**A second form.** A connection that ended later than `timeout` after the last line failed without a retry. The timeout now omits up to 3 s of silence after a line.

**Test.** `test_follow_with_a_short_timeout_waits_for_the_next_progress_line`.
