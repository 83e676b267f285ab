# Slow clients delayed the large transfers of others

**Found by** an independent tester (a model) of the known limits.

**Symptom.** Four clients on a slow link that saved or read large files delayed another client's large save or read until they finished.

**Cause.** A log server reserved a whole frame at its first byte. An indexer held a whole response in memory until its last byte.

**Fix.** A client's frame reserves 1 MiB at a time, and only when all of its rest would fit, so partial frames cannot deadlock. An indexer moves a large response that is unwritten after 2 s to an unlinked file.

**Cost.** One more copy of a client's frame above 1 MiB, which briefly takes twice its memory, and of a response above 4 MiB. Smaller frames pass one that waits. Uploads that have really delivered the whole budget still make others wait.

**Tests.** `TestSlowFramesHoldOnlyWhatHasArrived`, `TestPausedReadersDoNotStopAnotherLargeRead`.
