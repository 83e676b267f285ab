// Package cluster describes a cluster's members and their health.
//
// # Format of a view
//
// The sequencers' state, its commands and each node's "node.state" hold a View. Versions 1 to 5 are read, and 5 is
// written. Integers are unsigned varints, and strings and lists start with a varint length.
//
// Version 1 has the cluster ID, which is never empty; the view's version; the nodes, as (ID, name, role, address, host,
// zone, spare, removed); the shards, as (ID, three members); and the revoked token IDs.
//
// Later versions start with an empty string and the format version. The fields of version 1 follow, and then those that
// each version adds.
//
// Version 2 adds:
//
//   - the history ID;
//   - whether a tag is named "latest";
//   - the drains, as (node, shard, last segment);
//   - the cluster version;
//   - the groups, as (ID, members, joining members, slots, incoming slots).
//
// Version 3 adds:
//
//   - the node IDs of the substitute resolvers;
//   - the cluster version of the release that bootstrapped the history, or 0 if that is below 3.
//
// Version 4 adds:
//
//   - the random IDs that the voters' bootstraps wrote, which end with "-successor" if the bootstrap knew of an earlier
//     history;
//   - the node IDs of the added voters that are not promoted yet.
//
// Version 5 adds:
//
//   - the archive URL;
//   - the retention: generation, purge generation, oldest position, earlier tagged positions, maximum age in seconds,
//     and redactions as (path, first position, last position, generation, head). Those with an empty path are purges,
//     which have only a first position and a generation. Without any, the purge generation affects all positions.
//     One with an empty path and a last position is instead the last generation that only started a purge. That
//     position is the last generation before it that expired anything;
//   - the sorted IDs of the removed nodes that are known to have stopped;
//   - the anchor: a position and, unless that is 0, the history hash there in 32 bytes;
//   - whether a restore is pending, which is true only in "node.state";
//   - the accepted losses, each as a shard, a position, and each server's node and boot ID;
//   - the replaced nodes that may rejoin, each with whether its duty is vacant;
//   - the IDs of the spare resolvers that are not to be promoted;
//   - the number of retired shards without a successor, and their highest ID.
//
// A set of slots is the lengths of the alternating runs of absent and present slots, which add up to 1,024. In version
// 2 it is two 64-bit masks instead. Slot s of version 2 is read as the slots 8s to 8s + 7, so owners and moves
// continue, and indexers rebuild their rows. A key's slot is its xxHash64 modulo 1,024.
//
// A drain's shard and last segment are 0 unless its node is a log server. The command that adds a drain has 0 as the
// last segment. Applying it stores the shard's highest segment ID there. In the same way, applying a collection lists
// its tagged positions.
package cluster
