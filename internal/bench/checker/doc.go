// Package checker verifies a cluster's history. It replays the history through
// its own model of the conflict rule and the hashes, and compares it with what
// clients sent and got back. Its memory grows with the number of paths and
// agents, not with the history.
//
// # Format of a record file
//
// A record file holds what one process sent and got back. It starts with the line "cutlog records 2". Version 1, which
// lacks kinds 5 to 7, is also read, and any other first line is refused. Blocks of observations follow, and then one
// block of agent names. A file without that last block is refused as truncated. A block has this big-endian header:
//
//	bytes  field
//	1      kind: 1 for observations, 2 for agent names
//	8      lowest position in the block
//	4      payload length
//	4      CRC-32 (IEEE) of the payload
//
// The agent names are separated by newlines, and observations refer to them by index. The file holds every save of
// those agents that was not refused.
//
// A block holds up to 8,192 observations, sorted by position. Blocks overlap, and the checker merges them as its replay
// reaches them. An observation is a kind, the difference from the previous position, an 8-byte fingerprint (the start
// of a SHA-256 value), a detail, and further fields. Other integers are varints. The kinds are:
//
//   - 1, save. Fingerprint: the request. Detail: fingerprint of the conflicts. Further fields: distance to the highest
//     position seen before it, agent, sequence, status.
//   - 2, head. Fingerprint: the history hash. Detail: start of the tree digest. Further fields: the same, with the last
//     three 0.
//   - 3, read. Fingerprint: path, mode, content, size and version. Detail: 1 if the file was found. Further fields:
//     path.
//   - 4, listing. Fingerprint: the sum of those of its entries. Detail: number of entries. Further fields: prefix.
//   - 5, archive. Fingerprint: the sum of those of its files' paths, modes and contents. Detail: number of files.
//     Further fields: prefix.
//   - 6, absence at the head. Fingerprint: nothing. Detail: the last position at which the file can have been absent.
//     Further fields: path.
//   - 7, follower. Fingerprint: the sum of those of its changes so far, each with the position before it. Detail: the
//     follower's random ID. Further fields: an empty path.
//   - 8, children. Fingerprint: the sum of those of the files and subdirectories directly inside. Detail: nothing.
//     Further fields: directory.
//   - 9, one side of a diff. Fingerprint: the sum of those of that side's entries. Detail: the diff's random ID.
//     Further fields: prefix.
//
// A read at the head is recorded at its version or at the highest position seen before it, whichever is later. An
// absence is recorded at that highest position. A save without an outcome has position 0, and the status "durable" if
// it was acknowledged.
package checker
