# A node that exited after each start was never replaced

**Found by** an independent tester (a model), from an earlier tester's lead.

**Symptom.** A voter whose `fdatasync` failed restarted for ever under `cutlog serve`, beside a ready spare.

**Cause.** Repair counted the time since the last heartbeat. The node sent one after each start, and the supervisor waits at most 10 s.

**Fix.** After three boots in a row of under 10 s each, the failure counts from the first of them. The node is still replaced only at a moment when it is down, so one that has just recovered stays.
The first attempt counted any short boots, and failed `TestNodeThatFlapsEveryTwentySecondsStays`. So they must also be at most 15 s apart.

**Cost.** A node that an operator restarts three times in quick succession can be replaced sooner. One that a supervisor restarts within 1.5 s each time is never down, and stays.

**Test.** `TestNodeThatExitsAfterEachStartIsReplaced`.
