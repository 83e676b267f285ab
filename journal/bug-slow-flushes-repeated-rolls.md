# Slow flushes caused repeated rolls

**Found by** an independent tester (a model) of the write path.

**Symptom.** With flushes of 3.5 s on both shards, a save took up to 29 s.

**Cause.** The writer left each shard after a fixed 3 s, just before the acknowledgement.

**Fix.** The timeout doubles with each advised roll that brings no acknowledgement. If the next shard was slow too, the client allows twice that wait for a minute.

**Cost.** In that minute, a shard whose disks hang is left later.

**Tests.** `TestSlowFlushesOfEveryShardCauseOneRoll`.
