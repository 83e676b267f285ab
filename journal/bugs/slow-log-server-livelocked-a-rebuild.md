# A slow log server livelocked the rebuild of an upgraded history

**Found by** an independent tester (a model) of upgrades. It came with the comparison of replicas for changes without a hash.

**Symptom.** With one log server at 25 Mbit/s, a rebuild that took 8 s before stayed at position 32 of 400.

**Cause.** A late response cleared the server's silent mark, so the next pass waited for it again, and timed out again.

**Fix.** Only a response in time clears the mark. The audit keeps asking such a server, so one that recovers is compared again.

**Cost.** A server that is too slow is left out of the comparison, like a dead one.

**Test.** `TestLateResponseDoesNotRestartTheWaitForASlowServer`.
