# A mount differed from a directory in ways that its manual did not name

**Found by** independent testers (models) of mounts, of the manual, of reports and of earlier leads.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A file that a sync had deleted still existed for `stat`. | A pruned directory without a net difference was not compared. | Each directory that was local before the step is compared. | `TestSyncRemovesASavedFileWithoutANetDifference` |
| From the 256th sync on, every mtime advanced. | The oldest sync's time was dropped. | Earlier times move to keys of their own. | `TestLaterSyncsKeepModificationTimes` |
| A deletion kept the directory's mtime. | It only committed a record. | It sets the time. | `TestDeletionAdvancesTheDirectorysTime` |
| `save FILE` broke a held `flock` and open readers. | The claimed copy got a new node. | A copy with the entry's base, mode and mtime keeps the node. | `TestSaveOfAnUneditedFileKeepsItsInode` |
| Inode numbers changed after an eviction. | They were node IDs. | A lazy file's number is a hash of its directory's number, name and version. Others are remembered. | `TestInodeNumbersSurviveEviction` |
| `cp -a CHECKOUT/. MOUNT` destroyed the mount's state. | Writes in `.cutlog` passed through. | Those of the state's own files give EPERM. | `TestCopyOfACheckoutKeepsTheMountsState` |
| `save` published a nested mount. | It looked for `.cutlog` in the listing. | It uses `lstat`. | `TestSaveOmitsANestedMount` |
| A replaced token file was not read. | The client was dialed once. | A refused read dials again, and is repeated. | `TestMountReadsItsTokenFileAgain` |
| SIGHUP left a dead mount. | It had no handler. | It unmounts, unless `nohup` has ignored it. | `TestHangupUnmounts` |

A hash of the path was rejected for directories and local files: a rename keeps the number, so the old path would get the same one again.
Allowing writes only to `exclude` and `preserved` was rejected, because `sed -i .cutlog/exclude` creates a temporary file.

**Cost.** 16 bytes of state for each sync. Memory for each evicted directory and local file. Two `lstat` calls for each untracked directory in a scan. Inode numbers need 64 bits.
