# `backup` failed for ever after a loss of archived history

**Found by** a developer (a model), while testing the consent to a lost object.

**Symptom.** The archive lost a file of history that no resolver had any more. After `cluster accept-data-loss archive` the nodes trimmed again, but every checkpoint still named that file, so none could be restored.

**Cause.** Only content had a tombstone. Only a rebuild could drop a lost file, and a rebuild uploads all kinds of data again, so it also needs the history to replay rows that no indexer has.

**Fix.** After the consent, an ordinary attempt replaces the lost history files, and keeps all other entries. The leader's check names the files.
The resolver uploads what its disk, its peers and the intact pages still have. The rest becomes a *gap*: an entry of history without pages.
The checkpoint gets a snapshot after the gap, so no restore replays it. Collections and later rebuilds carry a gap over without a further consent.

Reads of changes or hashes in a gap fail with `content_lost`. Files at those positions stay readable.

**Rejected.**

| Option | Why not |
| --- | --- |
| Advise a `gc` past the lost file | It also removes all earlier history and content, which are intact. |
| Let the rebuild write the gap | Its slot jobs fail first, on the same file. |

**A wrong guess.** The first version failed in the slot job, which compared the checkpoint's head with the block at that position. The committed head needs no such check.

**Cost.** A new form of an entry. `log` and followers fail at a gap, until a `gc` removes it.

**Not covered.** A lost catalog, or lost rows whose history is lost too. An indexer that stopped shortly before a gap cannot follow the history across it; this was not tested.

**Tests.** `TestAcceptedLossOfArchivedHistoryLeavesAGap` and `TestOnlyTheCorruptPageOfAnAcceptedFileBecomesAGap`.
