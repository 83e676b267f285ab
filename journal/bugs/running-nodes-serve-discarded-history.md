# Nodes that ran through a new bootstrap served the old history

**Found by** an independent tester (a model), from a documented limit.

**Symptom.** For 1 to 2 s after the new sequencers were ready, reads returned the old history, and saves to it were acknowledged.

**Cause.** A node polled for its history only after 2 s without a response to its heartbeats.

**Fix.** The sequencers offer the new ID to each silent member at once, and a node polls as soon as a node of another history connects. The new history is not ready until every member has reported, or 1.5 s have passed.

**What cannot be prevented.** A node that reaches no sequencer cannot tell a new bootstrap from an outage, in which it must acknowledge saves and serve reads. It stops when it reaches one.

**Cost.** A new cluster with a missing member starts 1.5 s later.

**Test.** `TestNewHistoryIsOfferedToSilentMembersBeforeItIsReady`.
