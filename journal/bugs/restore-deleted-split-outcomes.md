# A restore deleted the only record of split records' outcomes

**Found by** an independent tester (a model) of the operator's procedures.

**Symptom.** After a restore of a cluster with [split records](rebuild-chose-another-split-record.md), every resolver stopped before position 1, also after its copy was put back.
If the replicas had come to agree on the other record, the rebuild changed published outcomes.

**Cause.** Joining a restored history deleted `resolver/`.

**Fix.** If the history can have changes without a running hash, the directory is renamed. The rebuild still follows the restored cuts, and takes such a change's header
from the old history if that has the same segment and sequence at its position.

**Rejected.** Truncating the history at the restore's last position: a disk from an abandoned restore, or from after lost commits, may differ below it.

**Cost.** Such a resolver needs up to twice its history's space during the rebuild. A full disk deletes the old history, so that the rebuild still ends.

**Tests.** `TestRestoreKeepsThePublishedOutcomesOfASplitRecord`. The simulator has no resolver files.

A restore [without one resolver's copy](restore-without-one-resolvers-copy.md) needed a second fix.
