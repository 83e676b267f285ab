// Package checkout keeps a plain directory in step with the store.
//
// The directory's state records each tracked file's base. A local edit is a difference from the base. Sync moves bases
// and carries the edits along, and Save publishes the edits and makes them the bases. docs/internals/checkout.md is an
// overview.
//
// # Sync
//
// A sync visits the net difference between two positions, plus the unaligned paths: those saved since the last sync,
// and those that a local file blocked. If either position has expired, it compares the records with a listing of the
// target instead. A change of prefixes only marks the arriving and leaving paths as unaligned.
//
// Before it writes anything, a preflight:
//
//   - refuses an edit that would not survive a merge to an earlier target and back;
//   - finds exact renames, through the change that deleted each edited or deleted path;
//   - records the conflicts of new files that are in removed directories, or are similar to a deleted file;
//   - defers unsaved deletions or moves them to their new paths, before a write can hide them.
//
// Each batch of paths then takes these steps, and each step can be resumed after a kill:
//
//  1. It commits the local content of each rule file that it changes. The first committed content is kept.
//  2. It commits the target and an intent for each deletion. It moves the file into "removing/", checks its content,
//     and displaces or restores it. After a kill, a file in "removing/" is restored. An absent file with an intent is
//     the sync's deletion, and one without is the user's.
//  3. It stages and flushes new files, replacements and merges, and commits their intents. After a kill, staged files
//     without intents are deleted.
//  4. It renames each new file to its path, and exchanges each other staged file with the local one. If the old file
//     has changed or has a writer, it exchanges them again. After a kill, the staged path or "staging/installed" shows
//     whether the intent took effect, so no merge happens twice. Without either, the content decides, and a file that
//     is neither the old nor the new one is a conflict. So is a new file that was staged, and is now at neither path.
//  5. It prunes empty directories, flushes the files and their directories, and commits the records.
//
// To carry an edit along a rename, one batch creates the merged file and the next deletes the old one. After an
// interruption, the next sync settles the intents, marks the records that have left the last complete position as
// unaligned, and moves directly to its own target.
//
// # Withheld paths
//
// An untracked path becomes withheld if only the rules before a sync ignored it. No scan runs while a sync is
// unfinished, so no save sees the new rules without that list. A path also becomes withheld if it has a withheld path's
// inode and birth time, or its name in the same directory. A file with only the name, the SHA-256 or the inode of a
// withheld file is a possible copy, which refuses a save.
//
// # Finding edits
//
// A file whose inode, size, mtime and ctime match its record is not read. That signature is stored only if the file
// system's clock has passed the file's ctime. Otherwise a second write in the same tick could go unseen. A write in
// progress and a store to a dirty mapped page update no timestamp either. So a lease must show that the file has no
// writer. Without reliable leases, the file is flushed before it is read.
//
// # Files in .cutlog
//
//   - "state.db": A bbolt database. Its file lock serializes commands.
//   - "origin": JSON: a copy of "format_version", "servers" and "history_id", for commands that take no lock. It is
//     written again if it is missing or torn.
//   - "generation": Three numbers of 16 hexadecimal digits: the XXH64 of "agent", the ID of the last transaction, and
//     the XXH64 of the text of those two. It is not flushed, and is ignored if it is missing or torn. The checkout's
//     root has a copy in the extended attribute "user.cutlog.generation". Without such attributes, the copy is
//     "generations/SHA256" in the cache directory, named after the root's path, and follows a line with the root's
//     inode, birth time and file handle.
//   - "stamp": Present if the root accepted that attribute: a line with the root's inode, birth time and file handle,
//     and one with the inode, mtime and ctime of "state.db" after the last commit. It is read only if the attribute is
//     absent.
//   - "staging/N/": Files that a sync has not yet installed, and the files that they displaced, until those are
//     checked.
//   - "staging/RANDOM/PATH": The new files of the first sync, which it installs by whole directories.
//   - "staging/installed": A line with the percent-encoded path of each staged file or directory that is in the tree.
//     The suffix "/" marks a new file that existed just before the renames, and "//" one that a recovery has deleted.
//   - "removing/": Files that a sync is deleting, or replacing without an atomic exchange, until they are checked. Each
//     name is the SHA-256 of the path.
//   - "displaced/SECONDS/": Replaced and deleted files, by the Unix time at which they left the tree. Each name is
//     "SHA256-RANDOM-,PATH": the expected content's hash, and at most the last 120 bytes of the path in unpadded
//     base64url.
//   - "retained/SECONDS/": Displaced files that cannot be proven closed, by the hour. "RANDOM" ends with a dot and the
//     mtime in nanoseconds, in base 36.
//   - "preserved/": Local versions that could not return to their path. The name is "RANDOM", or "RANDOM-SHA256" for a
//     file that is deleted if it still has that hash after 24 hours.
//   - "unreported/": The warning for the preserved file of the same name, until a sync has printed it: the path, a NUL
//     byte and the reason.
//   - "reported/": The warnings that have been printed, while their files exist.
//   - "clock": An empty file, rewritten to read the file system's clock and, on overlayfs, to test a mapped write.
//   - "exclude": Optional ignore patterns.
//   - "backing/": The only entry below a mount: a lazy checkout, with a ".cutlog" of its own.
//   - "arriving/": In a lazy checkout, the files of a claim until they are in the tree. Each name is the SHA-256 of the
//     path.
//   - "reads": In a lazy checkout, "/VERSION/PATH" and a NUL for each read. Earlier releases wrote "PATH", which means
//     version 0: that of the checkout at the save. A save renames the file to "reads.moved", and merges that into
//     "reads.saving" through "reads.merged". A save of all edits deletes the result if it applies.
//
// # Buckets of state.db
//
// Each item gives the bucket, its key in parentheses, and the value.
//
//   - "metadata" ("metadata"): JSON: "format_version" (5), "servers", "history_id", "agent", "prefixes", "head",
//     "latest_position" (the highest of any save or former "head"), "records_digest", "records_checksum", in a lazy
//     checkout "is_lazy" and "sync_times", and while they are unfinished "sync_target", "lacks_intents",
//     "compares_records" and "pending_save".
//   - "metadata" ("sync_times/" and the first position): The earlier entries of "sync_times". Each is a position and
//     a Unix time in nanoseconds. All numbers are 8 big-endian bytes.
//   - "metadata" ("checksum"): The sum of the checksums of all other entries outside "records", in 8 big-endian bytes.
//     "records_checksum" is that sum for "records".
//   - "records" (path): A record: mode, 32 bytes of SHA-256, version, inode, size, mtime and ctime in nanoseconds.
//     Integers are unsigned varints. The last four are 0 if the file must be read.
//   - "unaligned" (path): The record may differ from the tree at "head". Empty, or "undecodable" if its version does
//     not decode. In a lazy checkout, "unreadable" if it has no record and its target does not decode; it is then lazy.
//   - "conflicts" (path): "markers", "unmergeable", "deleted_locally", "deleted_in_store", "directory_removed",
//     "renamed_in_store", "stale_edit" or "outcome_expired".
//   - "removed_directories" (path): The directory of a "directory_removed" conflict.
//   - "stored_directories" (path and a slash): In a lazy checkout, "lazy" if the stored directory has a file that is
//     not claimed, and otherwise "claimed".
//   - "unreported" (path): No sync has printed the conflict. "save" if a refused save has, and otherwise empty.
//   - "renames" (path): The former path of an edit that a sync has moved here, until that is printed or the edit is
//     saved.
//   - "markers" ("position N"): Empty. A sync has written a conflict marker with this label.
//   - "markers" ("file SHA256 NAME"): The paths at which a file with this content and name got a "deleted_in_store"
//     conflict, separated by NUL.
//   - "deletions" (path): The record of a locally deleted file that is absent at "head", while "head" is before
//     "latest_position" or the path has "renamed_in_store". During a sync, also that of a deleted file which the store
//     has renamed to the path.
//   - "staged" (path): The staged file's path (empty for a deletion or a submodule) and inode, its mode and SHA-256,
//     those of the file to replace, the resulting record and the conflict kind. Strings have a varint length.
//   - "saving" (path): The record that results if "pending_save" applies; mode 0 is a deletion.
//   - "ignores" (path): The content of a ".gitignore" or ".gitattributes" above a sparse checkout's prefixes.
//   - "former_rules" (path): The content of a ".gitignore" or ".gitattributes" before the unfinished sync or restore
//     changed it.
//   - "withheld" (path): Inode and birth time in nanoseconds, of the path and of its directory; a list of files; three
//     flags: directory, its name counts, only a possible copy. Each file has the rest of its path, a record, its inode
//     and its birth time. Untracked files at or below the path are not saved.
//   - "newly_ignored" (path): Empty if the untracked file was an edit until an arriving rule ignored it. "conflict" if
//     ".cutlog/exclude" did not match it when it got "deleted_in_store".
//   - "replaced" (path): The mode, SHA-256 and version of the base that a sync replaced or deleted; the mode, SHA-256
//     and inode of the file that it wrote; the file system's time of its commit in nanoseconds, or 0; and the Unix time.
//     A save of the path deletes it, and so does a sync after an hour if the file has no edit.
//
// An entry's checksum is the XXH64 of the three big-endian XXH64 values of its bucket's name, its key and its value.
// Each command first verifies the database's pages, these checksums, and its transaction ID against "generation".
//
// # Earlier versions
//
// The first command migrates a checkout of an earlier version in one transaction, and keeps every entry.
//
// Version 4 has no "replaced".
//
// Version 3 also has no "removed_directories", "stored_directories" or "renames". A "withheld" value has five flags:
// found absent, name ignored at any depth, only a possible copy, directory, type unknown. Each of its files has a list
// of 64-bit line hashes and a flag instead of the inode and birth time.
//
// Version 2 also has no checksums, "generation", "unreported", "markers", "deletions" or "newly_ignored". Its
// "withheld" values are empty, and its "staged" has only replacements. After the migration, the next scan reads every
// file. If a sync was unfinished, the next one moves its incomplete files to "preserved/".
//
// Version 1 also has no "history_id", "origin", "reported/", "former_rules" or "withheld". It percent-encodes the path
// in a displaced file's name. The first command that connects records the history ID, if the history hash at "head" and
// the base of every unaligned path agree with the cluster.
package checkout
