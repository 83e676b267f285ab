# The leader reads the marker after a stop of all voters

## Problem

The other nodes are the witnesses of lost commits. If every disk returns to an earlier state, as with snapshots of all machines, only the archive knows of the later positions.
The leader compared the marker in the background, so with the archive unreachable it gave those positions to other changes. `TestRollbackOfEveryNodeIsFoundByTheMarker` failed with a leader that served.

## Options

| When to wait for the marker | Result |
| --- | --- |
| After every election | An outage of the archive and one failed sequencer stop all saves. |
| Unless a majority of the voters is confirmed, as for the brief wait for the other nodes | Also waits when one voter of three kept running, although it is a witness. |
| Only if the state has a checkpoint | Misses a rollback to a disk from before the first. |
| **Unless any voter is confirmed** | A leader confirms a voter once in each of its boots, so none is confirmed exactly when all have started since a leader last served. No new state or message. |

A later marker is recorded in Raft, like a witness's report. Ending the process, as the check before each attempt does, would let the next start pass with an override.

The override is the existing `node override-gate`, but it counts only while the leader waits for the marker. An operator who opens the start gate for a lost voter has not thereby given up the archive's evidence.

## Limits

A marker is up to one interval behind the head. A rollback of every disk to a moment after the last marker is not detected.
A restore from copies has a new history ID, so the original's archive is another history's, and is not waited for once its identity has been read.
