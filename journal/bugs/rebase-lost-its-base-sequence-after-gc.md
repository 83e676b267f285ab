# After `gc`, a put with `base_sequence` was not rebased

**Found by** an independent tester (a model) of the clients.

**Symptom.** Edits of distant lines ended as a conflict. The same put with `base_version` merged.

**Cause.** The rebase found the version through the base's change, which was collected.

**Fix.** It takes the file of the oldest retained tree, if that entry's record has the base's sequence and is in the segment of the lost change.

**Still a conflict.** An entry names no agent, so a base from an earlier segment of the log cannot be told from another agent's record with the same sequence.

**Cost.** Three requests, only for a collected sequence.

**Test.** `TestRebaseAfterCollection`.
