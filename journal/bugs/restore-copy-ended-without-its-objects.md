# A restore by reference ended without its objects

**Found by** an independent tester (a model) of disks.

**Symptom.** The new archive was unmounted during the background copy. The leader copied below the mount point, and deleted its pin. `backup --verify` then passed, and deleting the old archive lost every file.
In another run the source was unmounted for 30 ms, and the copy ended without some packs.

**Cause.** The copy checked the target's identity only if it had no cached choice, and a directory creates missing parents. The check read through to the source. One failure on a pack counted as its loss.

**Fix.** The copy checks the history's claim before each pack. A directory without `identity/cluster` takes no other object, from any writer; the claim is checked before and after each write.
The leader's cycle no longer writes a claim that it saw a moment earlier. A pack counts as lost only after three runs in a row have failed on it, each with a readable pin.
The check lists the archive's own objects, and its result is what ends the hold.

**Cost.** Two `stat` calls for each object in a directory, and one small read for each copied pack.

**Tests.** `TestBackgroundCopyWritesNothingToAnUnmountedTarget`, `TestBackgroundCopyRepeatsAMissingPack`, `TestDirectoryWithoutAClaimTakesNoObject`.
