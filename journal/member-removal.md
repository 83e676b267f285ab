# Removing a member

## Problem

A removal was one committed view, admitted by the last heartbeats. Tests on real processes showed three failures of that at 1a5332c:

| Steps | Result |
| --- | --- |
| The removed log server still reaches the writer, and acknowledges with one other, whose disk is then lost. | Recovery ignored the removed replica, and `open` reissued an acknowledged sequence. |
| The other members lose their copies within the 1.5 s for which their health counted. | The only copy was on a node that refuses to start. |
| One follower dies, and the other is removed at once (state machines only). | The group had no quorum left, and its newest cuts were on one disk. |

The common cause: two parties used different replica sets for one segment, and a report about the past was taken as a fact about the present.

## Options

| Option | Verdict |
| --- | --- |
| Fresher health, or a shorter timeout | Narrows the window, and cannot close it. Kept only as a courtesy: an early refusal is better than a drain that stalls. |
| The writer ignores removed replicas | A partitioned writer has an old view. Kept for `--force`, where nothing can be exact. |
| Seal and close first, then swap the spare in | Safe, but a segment that cannot be closed would keep the whole shard at two copies. |
| Drain: swap at once, keep counting the old member, remove on proof | Chosen. |

## Details that mattered

- **The drain's last segment is set when the view is applied.** A segment that is proposed just before the drain names the old member, although the
  leader has not applied it when it plans the view.
- **A proof is a summary, not a list.** A shard can have millions of segments. A log server already compares each with its disk in every boot, and keeps in
  memory exactly those that it does not hold. So its cursor and one count prove the rest. This reads the record index, not the records; the spare
  has just verified the checksum of everything that it copied.
- **The draining server stays a peer.** Otherwise the case that the drain exists for, an only copy on that server, could never finish. Reads and header fetches
  fall back to it for the same reason. The cost is 48 more bytes for each segment in a log server's memory.
- **One drain for each shard would deadlock.** If the spare dies, the drain needs its proof, and replacing it is a second drain. The limit is three.
- **A dead voter and a live voter need opposite orders.** Promoting first gives four voters, which tolerate one failure. If the leaving one is dead, that failure is
  used up, and the quorum of three would depend on the newest node. So a dead voter leaves first, on proof from a majority of the others. Requiring all of them would
  block the repair of a group of five with two dead.
- **A voter's proof is Raft's match index** for an entry proposed after the drain began. It needs no message of its own.
- Indexers and gateways had the same flaw: the last live one could be removed just after its peer died. They hold nothing irreplaceable, so a heartbeat that names the drain's view suffices.

## "No problems"

After a log server restarts, its open segments have two eligible replicas until the sweep closes them, 3 s later. Every node was healthy meanwhile, so the
rolling upgrade's check passed, and stopping the next server left idle agents unable to open. Recovering at once would only shorten the window, so the status
now lists such segments. Relatives: two voters after a removal, a node killed less than 1.5 s ago, a node that hears nothing from the leader, and a follower's status, which lacks all that the leader knows.

A cluster that was created with one indexer or one sequencer never tolerates a failure. As a problem, that would make `status` fail for ever, and hide real ones. It is a separate line.

## A writer's end

The end in a roll or release was committed unchecked. An end past the records made a segment that could never be cut or copied.

| Option | Verdict |
| --- | --- |
| Commit the end, and repair it later | The next segment already starts after it, and may hold acknowledged records. |
| Always recover | Needs two replicas in their original boot, and a writer rolls because it has lost those. |
| Accept what an indexer has reported; otherwise ask the replicas | Built first (9e91cf4), and wrong: see below. |
| Replicas sign their acknowledgements | Chosen. The leader needs no replica and no round trip. |

When the leader asked the replicas, one holder had to be enough, because a roll away from two dead replicas has only one. With inflated ends in the simulator, 8 of 2,000
seeds then acknowledged a record that was on one disk. A roll away from three dead replicas could not finish at all. One holder cannot tell an honest
end from a false one, so the evidence must come from the time of the acknowledgement.

The first guess was that signing is too costly for the save path. That assumed an HMAC. A segment ID and a tail are one AES block, so the MAC is one encryption under a key
of that node and boot: 42 ns and no allocation (`BenchmarkSignTail`, one run on a busy machine), and 8 bytes on the wire.

## Not solved

A closed segment whose end no disk holds stays uncut, and blocks its agent's outcomes and its shard's drains. It can remain from 1a5332c, or follow a `--force` that gave up the last copy.

## Refusals and waits

| Refusal | Remedy |
| --- | --- |
| `no spare log server is ready on a host that shard N does not use` | Add a log server on another host, and start it. |
| `shard N has used up its tolerated loss: …` | Start the named member, or wait until it has copied the records. If it lost its disk while NAME is down, start NAME. |
| `no other member of shard N runs` | Start one with its disk. |
| `other repairs are under way` | Wait. |
| `N log servers are draining from shard S, which is the limit` | Let one of those drains finish. |
| `N of the other voting sequencers are ready, and the change needs M` | Start the other sequencers. |
| `N voting sequencers would remain, and no spare is ready`, `no spare sequencer is ready` | Add a sequencer first, and start it. A voter that is down can be removed without one. |
| `host H would run a majority of the sequencers` | Add and start a sequencer on another host first. |
| `no other indexer is ready`, `no other gateway is ready` | Add one, start it, and open its port. |

| The removal waits for | Remedy |
| --- | --- |
| `N open segments to be closed` | Wait. If it adds `which needs NODES`, start them: they may hold the only copy of a save. |
| `NODE to copy N records of M segments`, `NODE to prove that it holds the shard's records` | Wait. If the numbers do not change, start the draining node, or repair the network. |
| `NODE to supply the lost saves, or to prove that it lacks them`, `the members to copy lost saves that have returned` | Wait. |
| `NODE to start, because it may hold the lost saves`, `NODE, which holds N unpublished saves of blocked agents` | Start a member on the disk that has the lost save. If NODE's disk is gone, or to give up those N saves, stop NODE and use `--force --accept-data-loss --assume-stopped NODE`. |
| `NODE to be ready`, `NODES to catch up and vote`, `NODES to flush the newest cuts` | Start them, or remove them too. |
| `NODE to run as only one process` | Stop `cutlog serve` on the machine that was replaced. |
| `NODE to acquire N slots`, `a proof of the slots from NODES`, `NODE (at position N) to resolve the history` | Wait. Acquiring slots can take minutes. |
| `another sequencer`, `another indexer to be ready`, `another indexer to join group N`, `another gateway to be ready` | Add or start one, and open its port. |

`node remove --force` removes a log server that is down, whether or not it is draining, once its open segments are recovered and the shard's running servers have read every record.
That takes longer with the shard's size: keep the command running. It is refused if that server may hold the only copy of a save.
Add `--accept-data-loss --assume-stopped NAME` only if it is stopped and its disk is gone for good: acknowledged saves that no other member holds are lost.
Stop it first. Two removed members that still run behind a partition acknowledge further saves, which are lost too.
