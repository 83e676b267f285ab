# A leader campaigned against its successor

**Found by** 1 of 20,000 simulator seeds. A leader that could not reach the indexers yielded, won the next election, and doubled its delay before the next yield. Head reads waited for more than 15 s.

**Cause.** The successor had a response to an append queued, which Raft stamped with its new term. It arrived before the request for a vote.
A leader that learns of a higher term from a response campaigns at once, because that term is normally a start gate's fence, with no candidate behind it.

**Fix.** A leader with a transfer in progress waits for its election timeout instead. Not doubling the delay after a failed yield was rejected: it would have left the race, also for a graceful stop.

**Test.** `TestLeaderDoesNotCampaignAgainstItsSuccessor`.
