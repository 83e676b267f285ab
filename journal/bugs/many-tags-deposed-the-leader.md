# With 99,000 tags, planning a collection deposed the leader

**Found by** an independent tester (a model) of capacity: 10 runs of `gc` without `--force` caused 7 elections.

**Cause.** To tell the records of imports from users' tags, the plan sorted all tags and matched each against about ten patterns, several times. It runs in the sequencers' state machine, and again on every voter when it is applied.

**Fix.** The state classifies a tag once, when it is written or loaded, and only the records are parsed. A plan with 100,000 users' tags takes 29 ms on a busy machine, for one copy and one sort of their positions.

**Rejected.** A test of the name's prefix would still match every user's tag that begins with `git-`.

**What remains.** Each plan still parses all records of imports and exports, so tens of thousands of those would have the old effect. That was not measured.

**Test.** `TestSearchForAnUnfinishedImportReadsNoUsersTag`, and `BenchmarkPlanRetention`.
