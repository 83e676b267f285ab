# Two resolvers that disagreed stopped all reads

An independent tester (a model) of the known limits rebuilt one of two resolvers from records that were split before cluster version 3, and restarted the indexers.

**Cause.** The live stream starts on the first resolver that responds. Slots with the other history could not join it, and no majority outvoted either.

**Fix.** If no slot has joined after 3 s, the indexer looks for a resolver that has the slots' history, and restarts the live stream there. It discards nothing, and the status still reports the disagreement.
Until then its outcomes follow the other history.

**Failed attempt.** Clearing the resolvers' divergence marks for that search let the slots take rows that did not match the outcomes.

Test: `TestResolversThatAllDifferDiscardNoSlot`.
