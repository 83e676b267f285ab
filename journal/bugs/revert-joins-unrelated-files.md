# A large revert treated all files as one group

Found by an independent tester (a model) of the tools.

After 510 exact moves and one later edit of another file, `revert` restored nothing. A revert of 52,000 moves left 4,000 files at both paths between its two changes.

The comparison of content was quadratic, so above 250,000 pairs it joined every file unread. It now skips the contents that moved exactly, and looks the others up in an inverted index, which needs no such limit.

The cost is 16 bytes of memory for each distinct line and word that the reverted changes removed.

The test is `TestRevertRestoresWhatCannotDependOnALaterEdit`.
