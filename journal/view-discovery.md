# Finding the cluster after its members were replaced

## Problem

A node learned the view only as a response to its heartbeats, and an emptied node sent those to the sequencers of the cluster file. Once they were replaced it never joined,
and its `/readyz` was 200. Clients had the same fault: a hedged request retried its first list of nodes until its context ended, which for a follow is never.

## Nodes

| Option | Verdict |
| --- | --- |
| Rewrite the cluster file at each change | A replacement machine gets the operator's copy, which is the stale one. |
| Poll the other nodes of the file | Fails once all are replaced. It is still needed: an added node does not know its own port, and a removed one is offered nothing. |
| **Voters offer the view to silent members** | Needs nothing from the node, and is in the state machine, so the simulator runs it. |

We use the last two. A node without a history ID takes a view only from a sequencer, and uses other nodes' views as addresses of sequencers.
Otherwise one gateway that was left out of a wipe would hand the old history to the new cluster.

An added node also takes addresses from its host's other data directories. The supervisor had read only the directories that the cluster file names.
On a new machine, after every node of the file is gone, one address has to be edited.

A wrong guess: that a reused name could give an emptied node an old ID. The test for it showed that names are never reused, and the code for it was removed.

## Clients

`DoHedged` takes a function of the view, and starts again when that returns a new node. The sequencers' client had such a loop of its own, which is gone.
A request asks for the view after 400 ms with a failure, or 2 s without; a shorter delay would make every idle follower fetch it after each long poll.
A refresh also asks the configured gateway URLs, so a process that was paused while all other nodes were replaced continues.

Two cases still stalled a running client. An edit of the cluster file moves a port without a new view version, so every node responded "nothing newer". And replaced indexers that were cut off
from the cluster said the same to a reader that knew no other node.

| Option | Verdict |
| --- | --- |
| Ask the sequencers | Thousands of clients would do so just when those are slow. |
| Commit addresses in the view | An address must be correctable while the cluster is down. |
| Take every address of each response | Nodes disagree during a rolling edit, so working addresses would be lost. |
| **The request names the addresses that fail; the response says whether the sequencers respond to the node** | Chosen. No further message while all is well. After an isolated source, a client asks a gateway, at most every 5 s. |

A node's first view now needs a majority of the voters, not one sequencer: see [history-id.md](history-id.md).
