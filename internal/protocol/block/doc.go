// Package block is the format of the resolved history, which resolvers write and indexers read.
//
// # Format
//
// A block has consecutive changes with up to 16 KiB of headers, or one larger change. It can be read without any other
// block, and indexers receive it as it is stored. Two resolvers may divide the same history into different blocks. The
// resolver's package store defines the primitive types and the format version.
//
//   - A block is the head before its first change, the head after its last, the cut of its first change or an earlier
//     one, and a list of records.
//   - A record is log ID, agent, sequence, segment, shard, status, and the header as a string, which is empty if it is
//     invalid. Unless the running hash is 0, the status has 64 added and that hash follows it.
//   - An applied record continues with a list of modes, a list of directory events, and the tree digest (32 bytes).
//     There is one mode for each operation, which is 0 unless it is a put.
//   - Any other record continues with a list of conflicts.
//   - A directory event is the operation's index, the length of the prefix of its path that names the directory, and 1
//     if it was removed or 0 if it was created.
//   - A conflict is the operation's index, the reason, the winner's position, the winner's agent, and 1 if the winner
//     is deferred or else 0.
//
// A record's history hash is recomputed from the start of its block. A deferred winner (see package rule) has position
// 0 and no agent. Resolvers may differ in which winners they defer.
package block
