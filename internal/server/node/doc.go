// Package node runs one role in a process: its port, identity, heartbeats,
// metrics and shutdown.
//
// # Histories
//
// A handshake names the sender's history ID, and data passes only if the receiver has the same one (IsAdmissible).
// While either has none, a stream carries only views, heartbeats and an operator's recovery calls. Two sequencers
// without an ID also run Raft. A running process never changes its ID.
//
//   - A node without an ID takes it from the leader, or from a majority of the offered view's voters. A sequencer also
//     takes it from its own Raft log.
//   - A starting node takes it from its disk. It serves no client until the leader, a confirmed node or a majority of
//     the voters has the same ID. On a copied directory, only the leader counts.
//   - A node whose heartbeats get no response polls the voters. If most have another ID, it refuses requests until most
//     have its own.
//
// # Files in a data directory
//
//   - "node.lock": locked by the running process.
//   - "node.state": a version byte (1), the node ID, the newest view, and a little-endian CRC-32 of those. A damaged
//     one is rewritten.
//   - "node.owner-NODE_ID-CLUSTER_ID": empty, with the cluster ID escaped as in a URL path. It keeps another node or
//     cluster from using the directory. A directory with data and without this file gets it only if the bytes of
//     "node.state" still hold both IDs.
//   - "node.history-HISTORY_ID": empty. It keeps the data out of another history, even if "node.state" is damaged. Each
//     store's subdirectory has one too. A node refuses a directory whose files name several histories.
//   - "node.moved-NODE_ID-ADDRESS": empty, and escaped as in a URL query. It keeps a peer's address from before an edit
//     of the cluster file, until the peer responds at the new one. A copied directory drops it.
//   - "node.probe": one byte that an idle node rewrites to check its disk.
//   - "undeletable-*": a discarded store with a corrupt inode. Nothing reads it, and it may be deleted after fsck.
//   - "node.witness": see below.
//
// # Format of node.witness
//
// The file has 256 bytes. It is created at each start, and then rewritten in place. Its fields are:
//
//  1. a version byte, 1;
//  2. the file's own birth time in nanoseconds, or 0;
//  3. the history ID;
//  4. the newest commit point (see package state) that the node has seen, and the last one of the term before;
//  5. the directory's origin until a leader confirms the node: 0 in place, 1 empty, 2 copy, 3 restored;
//  6. whether the node wrote the file as it stopped;
//  7. the file's inode number, or 0 if a remount may change that;
//  8. whether a pending restore drew its ID on this host;
//  9. zeros, and a little-endian CRC-32.
//
// The directory counts as a copy if the file has another birth time than it stores, or is longer, empty or damaged. If
// either birth time is unknown, another nonzero inode number counts instead.
//
// With origin 3, the history ID is the restored one, and the commit points are those of the copied history. A restored
// ID is the source's ID up to any "-", then "-", 8 random hexadecimal digits, and 8 of the CRC-32 of the source's ID.
// Release ce48c43 drew all 16 digits at random.
package node
