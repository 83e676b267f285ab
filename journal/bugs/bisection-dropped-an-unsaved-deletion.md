# A forward step of a bisection dropped an unsaved deletion

**Found by** reading the code, and then reproduced.

**Symptom.** After `sync --at` to an early position and syncs forward in steps, a locally deleted file was back, without a warning. That took one of two histories:

- The store had deleted the file and added it again, and one step stopped in between.
- The path was a directory at the early position, and the next step had another version of the file, or a submodule.

**Cause.** A deletion was deferred only at a position before its base version, but each step back lowers that version. And the directory that the sync had just emptied passed for a path without a deletion.

**Fix.** A deletion is deferred at every position before the latest one that the checkout has synced or saved, and is forgotten only from there on.
A directory at the path no longer cancels it.

In 300 random sequences of five syncs, the deletion was lost 49 times before the fix, and never after it.

**Cost.** A file that is deleted at an early position, and that the store later deleted and added with other content, is now a conflict after steps too, as after one sync.

**Tests.** `test/syncs/deferred_deletions_test.go`.
