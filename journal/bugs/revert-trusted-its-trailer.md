# A revert skipped an edit that was in the file

**Found by** an independent tester (a model) of mounts, checkouts and reverts. The concurrent case was found by reading.

**Symptom.** `revert` exited with 0 and said "reverted before", while the selected edit was in the file. That took two reverts by the same command and a reapplication of the first edit, or a second revert of a revert. An edit that was applied again between the plan and the save also stayed.

**Cause.** A trailer names the whole selection, also the edits that its revert skipped. Only the changes after a record could cancel it, and reverts did not count among them. After the plan, only files to be written were read again.

**Fix.** A trailer only nominates an edit. The plan undoes the selected edits one by one, newest first, and compares each nominated one with the content so far. If a hunk is there, the edit is reverted; if a part of a hunk is, or the change is still undone in another file, that is the conflict `reapplied`. After the last change, the skipped files are compared with that change's tree.

**Rejected.** Counting every hunk that is present: after `a` to `B` and `B` to `a` are both reverted, the second is always present. So a hunk counts only if the earlier revert's result lacked it, or if no older edit is selected. The search of the history stays, because an edit that was applied again and then rewritten is in no content. Assertions for skipped files would make a revert lose to every edit of a file that it does not write.

**Cost.** Four reads for each skipped edit, unless the same command saved the file last, as in a resumed revert. One more request after the last change.

**Test.** `TestEditThatTwoRevertsNameIsRevertedAfterItsReapplication`, `TestRevertOfARevertWorksTwice`, `TestRepeatedRevertSkipsAnEditThatCancelsAnOlderOne`, `TestRevertFindsAReapplicationAfterItsPlan`.
