# Commit markers form a chain

## Problem

A marker's key was its attempt's number, and those numbers have gaps. Two clusters with one history ID, an original and a copy, therefore wrote different keys, and no conditional write failed.
The one with the higher attempt number deleted the other's marker and then its objects. `TestCopyWithHigherAttemptNumberCannotReplaceMarker` shows that: attempt 3 replaced the other cluster's attempt 2.
An unmounted `file://` archive looked new, so the leader wrote its identity below the mount point (`TestEmptiedArchiveIsNotClaimedAgain`).

## Options

| Option | Result |
| --- | --- |
| Compare the newest marker before each attempt only | The earlier design. An attempt takes seconds, and the other cluster can write meanwhile. |
| Consecutive numbers alone | Both clusters compete for one key. A cluster that diverged earlier can still have the right number. |
| **Consecutive numbers, and the hash of the predecessor** | 9 or 10 more bytes, and two listings and a read for each checkpoint. |
| Never delete a marker | No key is freed, but there are 4,320 more each day, and a directory is listed whole every 20 s. |
| **List after the creation** | The newest marker is deleted only after a later one exists. A writer that took a freed key therefore sees a later one, and fails before it deletes anything. |

The number and the hash are fields of the checkpoint, not of the marker alone. The Raft state then determines the marker's bytes, and a new leader repeats the same write.
The restore's first marker has no predecessor in the new archive; it is the only one that skips that check.

An archive counts as emptied if its newest marker is below the committed one. The claim alone cannot decide: the target of a restore has checkpoints and no claim.
That is a failure which is retried, not a stop, because a mount can return.

## Limit

The archive cannot tell which of two current clusters is the original: the first to append wins. The nodes' refusal of copied directories is what keeps a copy from starting.
