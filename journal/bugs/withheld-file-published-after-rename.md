# A withheld file was published after a rename

**Found by** an independent tester (a model) of the work tools.

**Symptom.** `web/.env` was withheld. After `mv web frontend`, `save` published it without a warning.

**Cause.** Only the path was recorded.

**Fix.** An entry also records the inode with its birth time, and a fingerprint. An untracked path is withheld if it has either, or the name of an entry that has left its path since the last scan. `save`, the merge of an added file and a directory import share that check.

The inode alone was rejected, because ext4 gives it to the next new file. So was the content alone: `.env` often equals the tracked `.env.example`, whose move would be half saved. A copy under another name, and a file taken out of a withheld directory, are still new files.

**Cost.** Each scan reads the withheld files. A new file with the name of a withheld one that was just deleted needs `--include`.

**Test.** `TestWithheldFileStaysWithheldAtANewPath`, `TestMovedWithheldFileIsNeitherMergedNorImported`, `TestVersion2CheckoutFollowsARenameFromBeforeItsMigration`.
