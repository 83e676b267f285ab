# During a port move, status listed false problems and a client's read timed out

**Found by** an independent tester (a model) of port moves.

**Symptom.** Status said that nodes had no connection, while saves worked. With indexers on their own hosts, `cutlog put` timed out on an unused port.

**Cause.** Only streams tried a node's other ports. Probes are plain requests, and a gateway corrected a client's view only for nodes to which it had a stream.

**Fix.** Requests try the other ports too. The port that responded goes into clients' views, and the probes keep it current.

**Test.** `TestRequestReachesANodeAtItsFormerPort`.
