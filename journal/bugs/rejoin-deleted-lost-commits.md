# A returning node deleted commits that the cluster lacked

**Found by** an independent tester (a model), from an earlier tester's lead.

**Symptom.** After `override-gate`, repair replaced the only host that had five published changes. That host returned, and reached a follower 3 s before the leader. Its nodes deleted their data, and the positions went to other changes.

**Cause.** Only the leader compares a heartbeat's commit point with its state. A node that learns of its removal from a follower sends no more heartbeats, and its rejoin carried no commit point.

**Fix.** The rejoin carries the node's witness report. The leader refuses a point that it lacks, and records the lost commits after a linearizable read, as it does for a heartbeat.

**Cost.** One field in a request.

**Test.** `TestRejoinOfTheSoleWitnessRevealsLostCommits`.
