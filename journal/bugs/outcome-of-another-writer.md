# `outcome` said "applied" for a file that was never saved

**Found by** an independent tester (a model) of the clients. A `put` or an MCP save timed out, and advised a query of its sequence. Another command, or the restarted MCP server, took that sequence, and the query returned its receipt.

**Cause.** An agent and a sequence name a change only once it is durable. The earlier fix kept the pending save in the MCP server's memory, which a restart loses.

**Fix.** A query takes the epoch, which every change's header holds, in Go, HTTP, Python, MCP and the command line. `fenced` means that this epoch's save never appears. The advice names the agent, the epoch and the sequence.
Refusing a query without an epoch was rejected: any client may ask about any agent's change.

**Cost.** A query with an epoch needs the change's header, so it is `unavailable`, not `durable`, while a dead writer's change waits for its cut.

**Tests.** `TestQueryWithAnEpochNeverReturnsAnotherWritersReceipt`, `TestTimedOutPutAdvisesAQueryWithItsEpoch`, `TestOutcomeOfTimedOutSaveIsNotThatOfAnotherWriter` with its restarted server, and the simulator's mutant "a query ignores its epoch".

**A mistake.** One of 8,000 simulator seeds showed `fenced` for a save that then appeared: tails from before the fence had been combined with the epoch after it.
A query now starts again when the epoch changes (`TestTailsFromBeforeAFenceDoNotProveThatASaveNeverAppears`).
