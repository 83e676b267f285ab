# A restore by reference blamed the new archive for its source

**Found by** an independent tester (a model) of the archive.

**Symptom.** While the source was unreachable, a job's error named a listing of the new archive.

**Cause.** After a failed read of the source, `referringBucket.ReadAt` asks the new archive whether the copy has ended. If the source had used up the timeout, that listing failed, and its error replaced the source's.

**Fix.** A read whose context has ended returns the source's error, unless that reports a loss, which only the listing can confirm. **Cost.** None.

**Test.** `TestReadThatTimesOutAtTheSourceNamesTheSource`. The tester's run was not repeated.
