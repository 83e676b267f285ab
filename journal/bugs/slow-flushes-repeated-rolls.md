# Slow flushes caused repeated rolls

**Found by** an independent tester (a model) of the write path.

**Symptom.** With flushes of 3.5 s on both shards, a save took up to 29 s.

**Cause.** The writer left each shard after a fixed 3 s, just before the acknowledgement.

**Fix.** The timeout is relative to the fastest replica, and quadruples with each advised roll that brings no acknowledgement. If the next shard was slow too, the client allows four times that wait for a minute.

**Failed attempts.** Doubling alone still took up to 16 s for a save. Waiting 12 s at once would have delayed leaving a shard whose disks hang.

**Cost.** In that minute, a shard whose disks hang is left later. The first slow save still rolls once.

**Tests.** `TestSlowFlushesOfEveryShardCauseOneRoll`.
