# Empty slots wait for the checkpoint

## Problem

`TestEmptiedIndexersStartFromCheckpoint` empties both indexers of a group, and waits until each has taken all its slots from the checkpoint. It hung in one of its first two runs that reached that wait after the port.
A node learns the checkpoint in response to a heartbeat. An indexer with a stored view can hear from a resolver first, and then replays from position 0.
With a short history the replay ends before the checkpoint is known. With a long one it is discarded, after it has made the resolvers read evicted history from the archive.

## Options

| Option | Result |
| --- | --- |
| Let the test accept a replay | It would no longer show that a start from the checkpoint works. |
| Put the checkpoint in the resolver's status | A resolver that has just started does not know it either. |
| Store the checkpoint on the node's disk | An emptied disk has none. |
| Send a message also when there is no checkpoint | Saves up to 1 s in a cluster without one, and needs a field in the heartbeat. |
| **Wait for the checkpoint, or for the first acknowledgement of a heartbeat** | No new message: a sequencer sends the checkpoint before that acknowledgement. |

Only slots at position 0 wait, and only in a cluster with an archive. Outcomes do not wait. Without a checkpoint, a sequencer acknowledges each heartbeat of a node that is not ready.
The first version waited for the regular acknowledgement after five heartbeats. But every cut resets that count, so with one sequencer a read after a restart of both indexers took 9.98 s, against 0.02 s now.
The wait ends after 10 s, because a group that is emptied while the sequencers are down can still serve positions from the resolvers.
With the wait, that test passed 20 of 20 runs on four cores beside a busy loop.
A follower that has not applied the checkpoint yet can end the wait early; that costs a replay, and no wrong answer.
