# Reverting part of a change

## Problem

`revert` leaves out the files that others have edited since. After `mv old new` and another agent's put of `old`, it deleted `new` and kept the other `old`, so the content was at neither path.
It also split a move when it lost a conflict, and put all deletions first when it exceeded one change.

## Options

| Option | Verdict |
| --- | --- |
| Revert each change whole or not at all | Also covers dependencies in the code. But one busy file, such as `go.mod`, links most of an agent's changes, and scripts rely on the rest being restored. Not built. |
| Join every deletion of a change with every creation in it | Needs no content, but misses a put and a delete in two changes, and joins unrelated files. Not built. |
| Join equal hashes only | Misses the usual move, which also edits a package name. Not enough. |
| **Join equal hashes, similar content, and a file with the directory that replaced it** | Kept. Content is read only if the plan must be divided. Above 250,000 pairs or 64 MiB, all candidates are joined unread. |

Joining equal file names was too wide: an existing test with unrelated files named `a` then restored one file of five. Equal names now also need a common word.

Writing the cases found another loss. An agent moves `a` to `b`, another edits `b`, and the first moves `b` to `c`. `b` is absent before and after, so it was not in the plan, and the revert deleted the other's edit with `c`.

A move that changes the name and more than half of the words is not recognized, nor is an empty file's.
