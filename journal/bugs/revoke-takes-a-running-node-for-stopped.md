# `token revoke` took a running node for a stopped one

The inference that this entry refines was later [deleted](../revocation-confirmations.md), with the cases that it left open.

**Found by** an independent tester (a model) of the operator's procedures.

**Symptom.** The command exited 0, and a host that was cut off from the others still served the token: if a firewall rejected the operator's packets to it, or after the error's own advice to remove its nodes.

**Cause.** `ECONNREFUSED` counted as proof that no node listens, but a firewall's ICMP "port unreachable" gives that error too. Removed nodes were skipped, although one runs until it learns of its removal.

**Fix.** On Linux an ICMP error also reaches the socket's error queue, and a reset does not, so such a node counts as silent. The command also contacts removed nodes, does not advise a removal, and names on standard error each node that it assumes to be stopped.

During a port move, the command dialed only the port that a gateway knew. That port was closed, or another node confirmed in the target's place.
Each request now names its target, and each response lists the addresses that its node knows. For a closed port, the command tries the other ports of that host.
A node that restarted on its new port inside a partition could get the revocations by a poll, which announced no port. A poll now announces it as a stream does, so the node that confirmed its view knows it.

**Still open.** A firewall that forges resets sends the same segment as a closed port, and the leader hears neither an isolated node nor a stopped one, so no evidence separates them. Other systems than Linux have no error queue.
Announced ports are only in memory, so a moved node is missed too if every node that it has contacted is stopped, or has restarted since.
A silent removed node is assumed to be stopped too: the view lists it for good, so otherwise one discarded host would fail every later revocation.

A lease would remove the guess: a node refuses tokens unless it has heard recently from the leader, and the command waits that long. But a node cannot tell its own isolation from an outage of the sequencers,
in which saves must go on. A lease from any quorum of other nodes fails likewise: a gateway and two log servers can acknowledge saves alone, and the command cannot tell them from stopped ones.
A record of each clean stop would settle only graceful stops, so a crash or a discarded host would fail every revocation.

**Cost.** During a port move, exit code 1 if another program has a stopped node's other port. Up to 4 s for each revocation if a removed node's host is silent. Exit code 1 for a stopped node behind a rejecting firewall.

**Tests.** `TestICMPErrorIsDistinguishedFromAReset` (with a datagram, because a firewall rule needs root; the tester's script covers TCP with nftables), `TestRevokeReachesARemovedNodeThatStillRuns`, `TestRevokeFindsANodeThatHasYetToRestartInAPortMove`, `TestRevokeFindsANodeThatRestartedOnItsNewPortInAPartition`,
and the expected failures `TestKnownIssueRevokeTakesAResetForAStoppedNode`, `TestKnownIssueRevokeMissesAPortThatNoRespondingNodeKnows` and `TestKnownIssueRevokeTakesASilentRemovedNodeForStopped`.

**A regression of the port-move fix.** A tester (a model) repeated the revocation of an admin token with that token, and got the addresses of all members, also of later ones.
Giving it none would make a token that revokes itself depend on a race to find a moved port. It now gets only the ports of members that are moving:
`TestRevokedTokenGetsNoAddressesFromItsOwnRevocation`, `TestTokenThatRevokesItselfFindsANodeInAPortMove`.
