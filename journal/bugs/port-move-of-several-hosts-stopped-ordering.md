# A port move of several hosts stopped ordering

**Found by** an independent tester (a model) of the operator's procedures.

**Symptom.** With every host's ports edited, there was no leader from the second host's restart until the last one's. A move to a port that another node still had did the same.

**Cause.** A node learned a peer's port only from [that peer's handshake](port-move-stopped-ordering.md), and here both sides dialed a wrong port. It tried the other port only after `ECONNREFUSED`.

**Fix.** A node that starts with an edited file also tries the ports of its saved view, and a refusal by another node counts like a closed port.
Empty `node.moved-*` files keep those ports through further restarts, until the peer responds at its new port.

**Failed attempt.** That restored the leader, but a client of a gateway that had not restarted still dialed the old ports, and so did its tunnel. Nodes now give clients and tunnels the ports at which they have a stream.

**Cost.** Until a peer has responded at its new port, each refused dial to it is followed by one to the old port. A node with an empty directory knows no old port, so it may stay down until the move ends.

**Test.** `TestOrderingContinuesWhileEveryHostMovesItsPorts`.
