# A change that lost to 87,000 collected agents had no outcome

**Found by** an independent tester (a model) of thresholds.

**Effect.** 95,000 agents each deleted a file, `gc` collected those changes, and one stale change edited the files. It stayed `durable`, and `cutlog log` failed for everybody with `limit_exceeded`.

**Cause.** A collected winner's row names its log. The indexer asked a resolver for the agents of all those logs in one request, which is limited to 240 KiB.

**Fix.** It asks for 8,192 logs at a time, which is at most 13 round trips for the largest change.

**Test.** `TestReadAgentsAcceptsOneLogForEachOperationOfAChange`.
