# A clean stop omitted saves without a position, and did not warn

**Found by** an independent tester (a model) of backups.

**Symptom.** Both indexers of `cutlog dev` were down, and a save was acknowledged as durable. SIGTERM exited 0 and printed nothing, and the restore lacked the save.
Dead aggregators, or a shard that went down with uncut saves, had the same effect.

**Cause.** The final checkpoint covered the head. A save is acknowledged before it has a position, and the leader does not know of it until a resolver requests its cut.

**Fix.** Before the checkpoint, the launcher asks every log server for its uncut tails, and passes them to the leader (`ListUncutTails`, `PollCuts`).
For each live segment, the second highest of the three tails bounds what can have been acknowledged. A replica that has not responded, or has restarted, may have any tail.
The stop waits until each segment is cut through that bound, or through its end. It warns if that and the checkpoint do not fit in the same 5 s as before.
After 500 ms of waiting it also requests a checkpoint, so that stalled cuts do not keep the saves that have a position out of the archive.

**Rejected.** Waiting for one more cut proves nothing about a stalled shard, and an idle cluster has no cuts.
The log servers' health reports an overdue cut only after 5 s. Closing every segment would interrupt all writers whenever one host restarts.

**Cost.** Two new calls. A stop makes one call to each log server and usually two more to the leader. A log server that is down adds 100 ms.
If a shard with an open segment has two servers down, the stop takes 5 s and warns, even if nothing is missing.
The simulator does not run either call. They change no state.

**Tests.** `TestStopWarnsOfSaveWithoutPosition`, `TestPollCutsWaitsForEveryRecordThatMayBeDurable`, `TestPartitionedReportsFitRequestsAndKeepEveryTail`.
