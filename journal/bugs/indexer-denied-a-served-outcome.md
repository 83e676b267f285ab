# An indexer denied a change whose outcome it had sent

The simulator found it when a new fault changed its schedules: a query got `durable` after a client had the outcome of a later sequence.

**Cause.** A subscription that is behind gets its outcomes from a resolver, which may be ahead of the indexer's feed. `QueryChange` looked only at the feed's position.

**Fix.** The indexer records the highest position that it has served, and looks there.

Tests: `TestChangeWhoseOutcomePrecededTheFeedIsNotDenied`, and a mutant in the simulator.
