# Nodes trimmed while the archive was unreachable

**Found by** an independent tester (a model) of [the hold on trimming](lost-archive-set-no-hold.md).

**Symptom.** The archive's service was down or denied access, and saves filled the disks to half. The nodes trimmed. The service returned without its objects, and `backup --rebuild` failed.

**Cause.** Only a known loss held trimming. A failed request was taken to say nothing about the objects, which is why it is no proof that they exist.

**Fix.** While any change is in no checkpoint, the leader reads the archive's claim every 2 s. After 5 s without a result it records an outage in the replicated state, so requests that hang count too.
The outage holds what damage holds. It ends after a listing that began once the archive responded again, so a lost object turns it into damage without a gap.
`cluster accept-data-loss archive` ends the hold for one outage.

A hold for damage ends on a node with the next checkpoint. That would not do here: an operator's consent must reach the nodes while no checkpoint can commit,
and a full indexer may need to trim before it can reach another one. So the outage has a version, and a node keeps the highest.

**Rejected.**

| Option | Why not |
| --- | --- |
| Record the outage as damage | The status would report a loss for an expired credential, and partial checkpoints would stop. |
| A checkpoint permits deletions only while it is recent | Every other stall of checkpoints would hold trimming too, also those that only trimming ends. |
| Each node reads the claim before it trims | It would close the first seconds, but one host without credentials would fill its disks although the archive is intact. |

**Cost.** In an outage, the archived data stays on the disks, so saves are refused up to half of a disk budget sooner. One small read every 2 s while agents save, and one listing after each outage.
The sequencers have a new row and a new command.

**Not covered.** What is trimmed in the first 7 s of an outage, or while no sequencer leads. The listing finds no corrupt object.

**Tests.** `archive_outage_test.go` in `sequencing`, and the simulator's `TestArchiveLossDuringAnOutage`, with two mutants.
