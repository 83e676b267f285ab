# Additions to [outcome-delivery.md](../outcome-delivery.md)

**Not in the product.** Commit d47d5f4 has the code that this entry describes; the other commits that it names may not be in the history.

## Scans while a group is down

Receipts that took over 1 s started a scan of the history, so slow indexers loaded the resolvers. Receipts and winners now share one rule: the scan starts at an outage, and races the slots.

With a group and the leader down, HTTP outcomes once fell from 110/s to 10/s as the history grew. A scan for a winner ends at the path's last deletion, or its directory's creation,
and so read the whole history for each collision with an old directory, and for each path that never existed. A scan now ends where an earlier one for the same path began.
Blocks read for one such outcome (`TestScansForTheSamePathsDoNotGrowWithTheHistory`):

| Blocks in the history | Before | Now |
| --- | --- | --- |
| 8,200 | 8,196 | under 4,106 |
| 16,400 | 16,390 | under 4,106 |

The first scan for a path still reads everything, and so does each for a directory of more than 1,024 files. The run with HTTP was not repeated, so this is a cause of such a fall, and perhaps not the only one.
