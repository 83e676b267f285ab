# Recovery and replacement run in the sequencer leader

## Problem

An open segment needs an end when its writer is gone, and also when a replica restarts under an idle writer: with one replica
restarted, the next failure leaves neither seal condition satisfiable. Clients cannot be relied on for the second case, and a client with a writer
token should not be able to seal segments. So the leader does both. No alternative was built. The rules below came from reasoning about
failures, and each has a test in `internal/sequencer`, except the new leader's 5 s wait.

## Rules, and the failure that each prevents

- **A fenced segment is recovered without a request.** The first draft started only on the new owner's `OpenSegment`. A new owner that died in
  between would have left the old writer able to collect acknowledgements for ever.
- **The sweep starts no recovery that cannot finish.** Sealing the one replica that the leader reaches would stop a writer that still reaches two.
- **A replica that was down at the open does not make a segment degraded until it is back.** Otherwise a one-shard cluster with a dead server would
  close and reopen every segment in a loop.
- **A writer's avoid list is ignored for a server that has restarted since.** Otherwise, in a one-shard cluster, the roll that would restore the third
  replica looks like no gain, and is never advised.
- **A fill has a timeout, and sealing has none.** A seal answer stays true. The only holder of the longest tail can vanish, and a new attempt then settles for the other two.
- **A dead server is not replaced while another member has restarted under an uncut segment.** Recovery waits for every replica "that is not removed".
  With A unreachable and B back on an empty disk, an automatic removal of A would let B and C close the segment below a record that A and B had acknowledged,
  although A may return. B's heartbeat cannot reveal this, because B does not know what it acknowledged. Only `node remove --force` passes.
- **A sequencer does not count its own pause, or its time in a minority, as other nodes' silence.** It shifts its timestamps after a pause, and a new leader
  listens for 5 s before it replaces anyone.

## A wrong guess: the view first, then Raft

The first version committed a sequencer's removal in the view, and let a reconciler remove it from the Raft group up to 100 ms later. The whole-cluster simulator failed in 1 of
100,800 seeds: the removed voter exited, the other two restarted inside that window, and their start gate waited for it for ever. Both changes are now one Raft entry.

The real-process test that replaces every node found two more gaps. A client kept asking sequencers that had all been removed, until its periodic view refresh; and a new node could
not fetch the view once the cluster file's sequencers and indexers were gone. Slow calls now refresh the view, and log servers are asked too.

## The sweep

A scan of all 40,000 segments on a timer would hold the mutex that cuts need, and lists per server need upkeep on every open and close. A cursor that visits
at most 256 segments per 10 ms tick has constant cost, needs no events, and is also the rate limit. By arithmetic, a cycle takes 0.2 s at
4,000 segments and 1.6 s at 40,000.

Writers never leave a healthy shard, so an added shard would receive only new agents. The sweep therefore also seals one segment per tick on an overloaded shard. That
interrupts the writer for one Raft commit, or for an election if one coincides; hence the 15 s delay and the loose 3:2 threshold.
