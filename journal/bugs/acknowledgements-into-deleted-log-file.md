# A log server acknowledged into a deleted file

**Found by** two independent testers (models), of the history and of the write path.

**Symptom.** The current log file was deleted under a running server. It "repaired" the records into the unlinked file and acknowledged
more, with a clean status. After two more faults, 10 of 10 applied files were gone.

**Cause.** The appender trusted its descriptor. Only the scrub opened files by name, up to an hour later, and it did not tell the appender.

**Fix.** Before each write and after each flush, the path must name the open file, with its full length. Otherwise the batch goes to a new
file. Every 2 s, the size of each file is compared with its flushed length, and the lost records are repaired from peers.

**Rejected.** Ending the process. A running server repairs other damage, and `cutlog dev` restarts no node.

**Cost.** Two `stat` calls for each batch, and one for each log file every 2 s.

**Tests.** `TestLostCurrentFileTakesNoMoreRecords`, `TestBatchIsWrittenAgainIfItsFileIsDeletedDuringTheFlush`,
`TestDeletedIndexedFilesAreReportedWithoutTheScrub`.
