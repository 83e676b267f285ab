// Package takeover compares a sequencer's history with what the other nodes have seen, before and while it leads.
// It stops the cluster after lost commits, and commits the restore that an operator has begun on copies.
//
// An elected leader serves only after these steps, which take no time after an ordinary election:
//
//  1. It commits a history ID, if there is none.
//  2. If the process has a restored history's ID and the state does not, it commits the restore.
//  3. Unless a majority of the voters has run under an earlier leader, it waits briefly for every member's heartbeat.
//  4. If a node has seen a commit that the state lacks, it commits that finding and serves nothing. A later heartbeat
//     has the same effect.
//  5. It proposes a random term ID, and commits the revocations that only the hosts' records have.
//
// "cutlog cluster restore-copies" gives each stopped directory the new history ID, and deletes its derived stores.
// Until the restore commits, the sequencers serve no cuts, and mark their views as pending. The leader finds the last
// cut that the running log servers' records cover. Unless that drops nothing, it waits until "cutlog cluster
// finish-restore" names the same position.
package takeover
