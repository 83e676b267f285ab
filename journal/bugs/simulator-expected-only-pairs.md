# The simulator expected only pairs of indexers

**Found by** the simulator, in seeds 63860 and 66669 at b30dbdda.

**Symptom.** The groups of 40 and 42 indexers never counted as settled.

**Cause.** The check was wrong. It required one group for each two indexers, but a cluster forms at most 16 pairs, and groups of three beyond that.
The simulated operator limits the members of the view, not its pending additions, and many of those had waited for a leader.

**Fix.** The check requires the exact count of `docs/internals/sequencer.md`. It is unchanged up to 33 indexers.

**Cost.** None.

**Tests.** `TestGroupsSettleBeyondSixteenPairs`.

A second reader (a model) compared the new count with the rule in docs/operations.md. It is still an equality, and the same up to 33 indexers.
