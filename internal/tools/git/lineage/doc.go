// Package lineage reads and writes the records that tie positions to imported and exported commits.
//
// A record is a tag with a reserved name. The tag routes refuse these names. The call PutImportTag creates them, and
// never moves one. At the limit on tags, the sequencers delete those of protocol.ListObsoleteRecords. A restore from copies
// deletes the records that name a dropped position. COMMIT has 40 or 64 lower-case hexadecimal digits.
//
// # Import records, version 2
//
// The name is "git-COMMIT[STATE][.ORDINAL]" or "import-directory-DIRECTORY[STATE][.ORDINAL]". STATE says what holds at
// the tag's position:
//
//   - none: The tree is the commit's, or the directory's import is complete.
//   - "-mixed": The commit's import is complete, and the tree also has other files or edits.
//   - "-superseded": A directory's import with "--replace" has ended the unfinished imports of commits. COMMIT is one
//     of them, and is not imported.
//   - "-started-WRITER": The import has saved nothing yet. Later positions hold a partial tree, until a complete record
//     of any commit, or of the same directory. That of another commit must have a later position.
//   - "-started-WRITER-OPTION": The same, with "replace" for "--replace", or "store" or "source" for "--on-conflict". A
//     rerun uses that option.
//
// DIRECTORY and WRITER are the first 16 hexadecimal digits of the SHA-256 of two strings with a NUL between them. For
// DIRECTORY, they are the host name and the resolved path. For WRITER, they are the agent name without the job's
// suffix, and the message.
//
// An import wrote a change if the change lies between its two records and matches WRITER. The message is "Import git
// commit COMMIT" or "Import directory NAME". A change with a file that also has agents' edits says Merge in place of
// Import, and matches too.
//
// A directory import that saves nothing adds no record. It completes an interrupted import of another directory if it
// leaves none of that one's files outside its own source. It saves an equal file again if an interrupted import of a
// commit or of another DIRECTORY wrote it.
//
// Records are ordered by position, and then by ORDINAL, which is 0 if absent. An import adds an ordinal, which exceeds
// the record count and every other ordinal, if the plain name exists or another record has the same position.
// In the second case, a complete import of a commit also creates the plain name.
//
// Version 1 has no WRITER, no records of directories, and no start record of a store's first import. Its records stay
// valid. Up to the first record with a WRITER, a change is an import's if it has an import's message, and also a record
// of that commit or an import's agent name.
//
// # Records at position 0
//
//   - "git-COMMIT-root-ROOT" names a root of COMMIT's history. A mixed import adds one for each root if the tree has an
//     import that COMMIT does not descend from. A commit that shares no history with COMMIT or ROOT is of another
//     repository.
//   - "git-COMMIT-KIND-FIRST-LAST" names the paths that the change at position FIRST, and the same agent's changes
//     through LAST, assert. The status of those changes does not matter, and the records of several commits may name
//     the same changes. If KIND is a mode, such as 100664, the paths have that mode in COMMIT. If it is "absent", they
//     are stored files that COMMIT lacks. Only earlier releases wrote that kind, and nothing reads it.
//   - The name of a start record followed by "-rolled-back" says that this import has ended and that none of its
//     changes remains. Earlier releases undid such changes themselves, with the message "Roll back: " followed by the
//     import's.
//   - "git-COMMIT-reused-POSITION" is reserved. Only earlier releases wrote it, and nothing reads it.
//   - "import-directory-sha256" says that a directory was imported from the working tree of a SHA-256 repository. The
//     first import from such a repository or working tree also saves a change that asserts the path
//     ".cutlog-import-sha256", which readers find without the sequencers.
//   - "git-COMMIT-settled-POSITION" says that the import of COMMIT has settled the exports through POSITION, which may
//     be 0. Later imports accept that the files of those exports are unknown. The record counts once that import is complete. A
//     repository without one was imported only by earlier releases, so its exports may lack records.
//   - "git-COMMIT-exported-POSITION" is an export record.
//
// # Export records, version 2
//
// An export record says that COMMIT was made from the tree at POSITION. An export adds it for its last commit, before
// it moves the branch. COMMIT is an earlier export or an import if the position needed no commit. A further "-prefix"
// says that the export has only the changes below the directory in its trailer. Such an export settles no other.
//
// A collection keeps the trees of the newest 32 such positions. Readers take the exported files from COMMIT or, if the
// clone lacks it, from the store at POSITION.
//
// If the token may only read, or the tags are at their limit, the export writes the position's trailers to
// "GIT_COMMON_DIR/cutlog/exports-v1/POSITION-COMMIT" instead. It keeps COMMIT as "refs/cutlog/exports/POSITION-COMMIT".
// Version 1 has only those files, and only for a position that needed no commit. An import also finds exports by their
// trailers, on any ref and in the source's history.
//
// # Exported commits
//
// First parents lead through earlier exports to an imported commit, or to a root. Where a branch continues across an import,
// a merge commit with the trailers of its second parent joins the two. The message ends with the trailers
// Cutlog-Position and Cutlog-History-Hash. These may precede them:
//
//   - Cutlog-Prefix has the "--prefix", as a quoted Go string.
//   - Cutlog-Parent-Position, in the commit of a single change, has the position of its parent.
//   - Cutlog-Skipped-Import names the start record of each unfinished import that the commit leaves out.
//
// # Caches
//
// Both may be deleted at any time.
//
//   - "GIT_DIR/cutlog/tree-digests-v1/COMMIT" holds the tree digest of a commit, in hexadecimal.
//   - "GIT_COMMON_DIR/cutlog/searched-history-v1/FIRST" holds a position and its history hash, with a space between
//     them. No change from position FIRST through that one is an import without a record.
package lineage
