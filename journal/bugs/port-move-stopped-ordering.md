# Moving a sequencer's port stopped ordering

**Found by** an independent tester (a model) of the operator's procedures.

**Symptom.** Hosts that restarted with the edited cluster file stayed at the start gate until the moved one restarted too.

**Cause.** They dialed the new port, at which nothing listened yet.

**Fix.** A node names its own address in each handshake. A peer whose dial is refused tries that port, if it is on the same host.

**Cost.** None in other cases.

**Tests.** `TestOrderingContinuesBeforeTheSequencerWithAMovedPortRestarts`.
