# Nodes trim only after the marker

## Problem

Every node learned a checkpoint at its Raft commit, and the marker was written after that. While markers failed, the logs were trimmed below a checkpoint that no restore would choose.
With the creation of markers failing, every sequencer offered checkpoint 1 at position 5, and the archive had no marker.

## Options

| Option | Result |
| --- | --- |
| Write the marker before any Raft command | One command, but a deposed leader could mark an abandoned attempt, and a marker beyond the state would no longer prove lost commits. |
| The leader tells the nodes about the marker, outside Raft | Floors come from any sequencer, and cuts are trimmed by the state machine. Each of them would need a second, older checkpoint with its floors. |
| **Prepare in Raft, write the marker, commit in Raft** | One more command every 20 s. The committed checkpoint has a marker by construction, so no code that trims or evicts changed. |

The prepared checkpoint stays in the row of the begun attempt, whose floors it already has. No attempt may begin over it, because its marker may exist.

## Verification

The leader confirmed only the sizes of the uploads. S3 checks `Content-MD5`, but a directory checks nothing.

| Option | Result |
| --- | --- |
| The leader reads every added file | All archive traffic passes one node, and a large snapshot delays a checkpoint. |
| Each job reads the files that it adds | Spread over the nodes, but a job also adds the snapshots that were written in the background. |
| **The pack writer reads each object back** | One function covers every upload, in the background where the upload is. Each byte is downloaded once; that cost is not measured. |

In a directory the read is usually served by the page cache, so it finds faults of the software and of a network file system, not of the medium.

## Wrong guess

The simulator first took a prepared checkpoint for committed when it computed the head of a restore from copies. Seed 138 had one without a marker, whose last record was in no copy; the restore rightly dropped that position.
Seeds 15 and 122 rolled the sequencers back behind a checkpoint, and restored the directories as they were. The log servers had trimmed below that checkpoint, so the restore offered
an earlier last position than the simulator expected. That is right: those records are only in the archive. The expectation now takes the floors into account.
A restore from copies keeps a prepared checkpoint unless it drops its cut. If it does and the marker exists in an archive that was copied too, the leader stops at that marker; the archive then has more than the copies, and is the better source.
