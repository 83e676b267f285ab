# Each retry restarted the load of a large file

**Found by** an independent tester (a model) of the clients.

**Symptom.** With log servers at 20 Mbit/s, Python could not read 40 MiB at any timeout.

**Cause.** The client ends an attempt after 13 s, and the gateway cancelled the load with its request.

**Fix.** A fetch that has begun continues unless another load waits for its memory. The file then stays in the spool for 30 s.

**Cost.** An abandoned read still crosses the links between the nodes. A client that alternates between gateways starts a load on each.

**Test.** `TestAbandonedLoadServesItsRetryButYieldsToOthers`.
