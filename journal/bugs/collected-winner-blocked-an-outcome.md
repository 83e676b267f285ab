# A conflict with a collected winner never got its outcome

**Found by** `TestPromisesHoldInCombination`, in both runs that had two groups of indexers, a collection and then a restarted resolver.
The test's follower stopped at one position until the retention had passed it.

**Effect.** A change lost to a deletion, or to a file below its path, whose position `gc` or a retention had removed, and which no resolver remembered.
The save's outcome, its receipt and every read of the history across it then stayed `unavailable`: "a later collection has removed the row". Every follower stopped there.
No data was lost, and no response was wrong.

**Cause.** The winner's agent comes from the log ID in its row. An indexer that lacks the row's slot asks the owner, and merges the owners' pages. The merge did not copy that field.
The tests of collection had one group, where the lookup is local.

**Fix.** The merge copies it. No other response of a slot lookup is rebuilt field by field.

**Wrong guess.** That the collection had dropped the row, as the error says.

**Test.** `TestConflictsNameCollectedWinnersOfAnotherGroup`, whose save does not return without the fix.
