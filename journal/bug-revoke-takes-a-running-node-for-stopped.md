# `token revoke` took a running node for a stopped one

**Found by** an independent tester (a model) of the operator's procedures.

**Symptom.** The command exited 0, and a host that was cut off from the others still served the token: if a firewall rejected the operator's packets to it, or after the error's own advice to remove its nodes.

**Cause.** `ECONNREFUSED` counted as proof that no node listens, but a firewall's ICMP "port unreachable" gives that error too. Removed nodes were skipped, although one runs until it learns of its removal.

**Fix.** On Linux an ICMP error also reaches the socket's error queue, and a reset does not, so such a node counts as silent. The command also contacts removed nodes, does not advise a removal, and names on standard error each node that it assumes to be stopped.

**Still open.** A firewall that forges resets sends the same segment as a closed port, and the leader hears neither an isolated node nor a stopped one, so no evidence separates them. Other systems than Linux have no error queue.
A silent removed node is assumed to be stopped too: the view lists it for good, so otherwise one discarded host would fail every later revocation.

**Cost.** Up to 4 s for each revocation if a removed node's host is silent. Exit code 1 for a stopped node behind a rejecting firewall.

**Tests.** `TestICMPErrorIsDistinguishedFromAReset` (with a datagram, because a firewall rule needs root; the tester's script covers TCP with nftables), `TestRevokeReachesARemovedNodeThatStillRuns`, and the expected failure `TestKnownIssueRevokeTakesAResetForAStoppedNode`.
