// Package rule is the conflict rule: a pure, total function from the live
// state and the next change to the new state and the change's outcome.
//
// # Conflicts
//
// If "requires_previous" fails, that is a change's only conflict. Otherwise each operation has at most one:
//
//   - "version_mismatch": the base is not the file's current version. The winner is the last applied change that put or
//     deleted the path.
//   - "mode_mismatch": the put keeps a mode that its header lists as refused. The winner is the file's writer.
//   - "path_collision": the put would create a file above or below another, in the tree that all of the change's
//     operations would produce. The winner is the writer of the file above it, or of the first in byte order below it,
//     that the change does not delete.
//
// There is no winner if the path never existed, or if the change collides only with itself. The table keeps a file's
// path only beyond 16 components. So the rule defers two kinds of winner: a file below the path, and a deletion that is
// not among the recent ones. Package history finds them.
//
// # Format of a snapshot
//
// Package store defines the frames, the primitive types and the format version. The payloads are:
//
//  1. 512 frames, each with the files of one shard of the table at the time when it was copied.
//  2. 512 frames, each with the writes to one shard from then until the snapshot's position, in order. Version 0 is a
//     deletion.
//  3. One frame with the remaining state, described below.
//  4. Since version 3, one frame with the ID of the file of pages, or 0. If there is such a file, 1 and a list with
//     (offset, length, low 32 bits of the XXH64) for each page follow.
//
// The remaining state is:
//
//   - the seed, as two integers;
//   - the head;
//   - a list of all logs by ID, which is empty since version 3;
//   - a list of the directories up to 16 levels deep, each as its key in two integers and the number of files below it;
//   - a list of the paths of files with more than 16 components, with a zero byte after each component;
//   - since version 3, a list of the logs in memory, each as its ID and a log of package logtable.
//
// A file or a write has 64 bytes. Its tag is the writer's log ID × 8 + the mode.
//
//	bytes  field
//	16     key
//	8      version × 2^16 + the high 16 bits of the tag
//	8      the writer's sequence × 2^16 + the low 16 bits of the tag
//	32     the file's term of the tree digest
//
// A path's key is its 128-bit SipHash-2-4 under the seed. A path of more than 256 bytes is hashed in pieces of that
// length, each under the hash of the one before. The terms must sum to the head's tree digest, and the history must
// have that head.
//
// A snapshot of release 85212ec lacks the list of deep paths. It is deleted, and the history is resolved again.
package rule
