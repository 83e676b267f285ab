# A late attempt of a tag write moved the tag back

**Found by** an independent tester (a model) of the clients. Python's `set_tag(t, 1)` failed over from a paused gateway, and `set_tag(t, 2)` returned. The gateway resumed, and the tag went back to 1. A retried `delete_tag` reported `not_found`.

**Cause.** The sequencers execute a request ID once, but each gateway drew its own ID for each HTTP attempt. Python only waited 10 s before it failed over, which made the bug rarer.

**Fix.** HTTP tag writes take `request_id`, and Python sends one for all attempts; its 10 s wait is gone.
An ID alone was not enough: the leader keeps 4,096 results, and 4,000 agents can write that many during one pause. So a request also carries `sequence`, a count of results from before its first attempt.
If the leader may have dropped its result, it refuses with the current count. A live caller sends it again; an abandoned attempt has nobody to do so. The Go client and membership changes use the same code.
Fetching the count before each write was rejected: a refusal would then be a failure, and a busy cluster would refuse writes that work today.

A tester (a model) then made a Python write execute twice *within its own call*: its response was lost, and 4,096 others came before the retry. Python now fetches a count that is over 1 s old first,
and reports a refusal after an attempt without a response as unknown. Another tester showed the same in the Go client, which now fetches the count before each write, and reports a refusal after several attempts as unknown. An HTTP client that retries without `request_id` sends two independent writes.

**Cost.** One more round trip for each write of a Go client, and for a Python client once a second. Two fields on the wire; no stored format changes.

**Tests.** `TestLateAttemptOfATagWriteHasNoEffect`, `TestWriteWhoseResultWasDroppedIsNotRepeated`; `test_late_attempt_does_not_move_a_tag_back` and `test_tag_is_deleted_once_wherever_the_response_ends` in Python. The simulator has no tags.
