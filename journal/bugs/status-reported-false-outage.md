# The status reported an outage while saves applied

**Found by** an independent tester (a model) of operations; the second case was already known.

**Symptom.** It listed no leader while the first sequencer was isolated, and all sequencers as down while only the client could not reach them.

**Cause.** The client took the first response, and gave up before its tunnel would open.

**Fix.** Without a leader in the response it asks every voter, and without any response its gateway.

**Cost.** A status without a leader takes up to a second.

**Tests.** `TestIsolatedSequencerDoesNotSpeakForTheCluster`, `TestClientThatReachesNoSequencerAsksItsGateway`.
