# A client took an address from an isolated node

In one run under `-race` on a loaded machine, a client of `TestLatestIsNoOlderThanAnyPositionShown` never reached a restarted indexer in three minutes.
The four other clients of that run did.

The first guesses were a starved retry budget and a call that waited for a dropped request. Reading `hedged_call.go` and `link.go` excluded both.
134 repeats did not show it again, so the cause is inferred from the code.

When a connection fails, a client asks an indexer for the view, and takes that view's address for the unreachable node, so that it follows a port move.
Here the only running indexer was the isolated one, whose address for its peer was a blocked proxy. A gateway corrects the address every 5 s,
but the next refresh, a second later, takes the wrong one again. A real cluster has the same loop if an isolated host has missed an edit of the cluster file.

A client now takes no address from a node that reports itself as isolated. It asks a gateway in that case anyway.
The cost: while the sequencers are down, a client learns of a port move only from its configured gateways.

One of those repeats failed otherwise: the isolated indexer could not serve the first version. The test had waited only for its position before the partition,
and the content is pulled later. It now waits for the content.

Test: `TestClientTakesNoAddressFromAnIsolatedNode`.
