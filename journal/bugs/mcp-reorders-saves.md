# MCP saves were published out of order

**Found by** an independent tester (a model) of the clients. Saves that were sent without waiting for responses got their sequences in any order.

**Cause.** The SDK runs each call on its own goroutine.

**Fix.** The connection gives each save a ticket as it reads the request, and a save is submitted after its predecessors. A mutex in the handler is too late, since the goroutines race to it. Holding each request until the previous response would add up their 30 s timeouts.

**Cost.** A save waits while an earlier one reads its base.

**Tests.** `TestSessions`.
