// Package ordering is the I/O-free state machine at the front of a resolver. It
// collects headers, asks the sequencer leader to cut the tails whose headers it
// holds, follows the committed cuts, and hands out the changes in position order.
//
// In a cluster with rounds, the leader names one resolver as the requester. The others send only repeated requests, and
// so take over when it is late.
//
// A resolver takes cuts from the leader and from one other sequencer. It takes each shard's headers from the primary
// aggregator, and switches to the standby only if the primary is both behind and silent. It fetches a missing header
// from any member of the shard, anchored at the cut's running hash.
//
// Memory for headers is bounded. One share is reserved for committed cuts, and another for headers that can be cut now,
// so a backlog of any size drains.
//
// A large header is parsed and hashed in the background before its cut is requested, so that it delays no other agent's
// outcome.
package ordering
