# A client never tunnelled to the indexers

**Found by** an independent tester (a model) of histories under faults.

**Symptom.** A Go client that reached the gateways and log servers, but no indexer, could not read and got no outcome.

**Cause.** It tunnelled to a single node only if that was a sequencer.

**Fix.** It also does so for an indexer when it reaches no member of its group.

**Cost.** While a whole group is down, clients also try it through a gateway.

**Tests.** `TestClientTunnelsToAGroupOfIndexersThatItCannotReach`.
