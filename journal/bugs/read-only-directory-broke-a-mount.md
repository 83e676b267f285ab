# A read-only directory broke a mount

Without root, `chmod -R a-w DIRECTORY` changed the backing directory first. The claim of its first file then committed the record, and could not rename the staged file into it.
Every later open of the state repeated that rename, so all commands and the next mount failed. `chmod 644 DIRECTORY` could not be undone, because each `chmod` opens the directory to claim it.
The tests missed both, because the one test without root changed only the mode of a file.

| Option | Result |
| --- | --- |
| Claim the whole directory before the `chmod` | Not built: a later sync adds lazy files to it. |
| Add the write bit during each claim | Not built: a concurrent `stat` would cache that mode, and an unreadable directory would still stop `changes`. |
| Keep the owner's bits on the backing directory, and the cleared ones in the inode | Chosen. The kernel enforces them. They are lost with the inode, and the store has no modes of directories anyway. |
