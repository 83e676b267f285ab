# A resolver waited for positions that a restore had deleted

**Found by** an independent tester (a model) of restores, in 3 of about 85.

**Symptom.** A resolver stayed at `catching up: it has resolved 581 of 699 positions` while the head was 581.

**Cause**, by reading. Only a new `WatchCuts` checked that the state was servable. A follower that knew the restored history's ID, but had not applied the restore, sent its old last position to an existing subscription.

**Fix.** `sendCuts` makes the same check, and suspends the subscription until its renewal.

**Test.** `TestFollowerSendsNoPositionsFromBeforeARestore` covers that cause. The race was not repeated with real processes.
