# A checkout's state and cache under storage faults

The commands ran as processes on ext4, on a loop device whose FUSE backing file failed chosen reads and writes. A remount emptied the page cache, and a copy of the mounted image stood for a power loss.
Results that name a test come from that test instead.

| Fault | State | Content cache |
| --- | --- | --- |
| A failed `fsync`, and a rerun | For a meta page and for a data page, `sync` exits with 1. The rerun succeeds, and after a remount the file is intact and `changes` is empty. The same holds for a synced file, and for a saved one with `fsync` and with `syncfs`. | It is never flushed. After failed writes and a remount, a checkout has the right content. |
| EIO on a read | `changes` exits with 1 and names `state.db`. It works again when the disk does. | A miss; the checkout has the right content. |
| Deleted while open | The next commit fails (`TestCommitToADeletedStateFileFails`). A deleted staged file blocks its path (`TestStagedFileThatIsDeletedDuringTheSyncBlocksItsPath`). | The running checkout succeeds, with the right content. |
| An older copy over newer files | `state.db` alone is refused (`TestOlderOrForeignStateFileIsRefused`). With all of `.cutlog`, `save` refuses (`TestReplacedStateDirectoryIsNotSavedAsEdits`). | The checkout has the newer content. |
| A copy from another checkout | The same, in the same tests. | Not run: all checkouts of a user share one cache. |
| Power loss after creation | `sync` succeeds, and `.cutlog/.gitignore` is intact. | Not run separately from the failed writes. |

The first run found one more bug. With another checkout's whole `.cutlog`, `changes` listed two deletions and a modification that nobody had made, with current base versions.
Nothing inside that directory can show its replacement, so the root now has a copy of `generation` in an extended attribute. A backup that is restored in place, with its files, looks the same.
Therefore only a `save` with edits refuses, and deleting `.cutlog/generation` accepts the state. Without extended attributes the replacement is not detected.
