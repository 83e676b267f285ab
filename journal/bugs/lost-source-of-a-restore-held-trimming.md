# The lost source of a restore held trimming for ever

**Found by** an independent tester (a model) of holds, as a lead.

**Symptom.** The old archive was deleted while the restored cluster still copied from it. The copy was repeated for ever, and nothing was trimmed. No command ended that.

**Cause.** A source without the restore's pin may only be unmounted, so the copy rightly never takes it for lost. But `accept-data-loss archive` knew only damage that a check had found, and checks wait for the copy.

**Fix.** If the copy fails and its pin cannot be read either, the status offers `cluster accept-data-loss archive`. After that consent the copy ends, if the source is still unreadable.
The check then finds the missing objects, and a rebuild takes them from the nodes. In four runs with three versions, that gave a complete archive. If it fails, the loss needs its own consent.

**Cost.** One read of the pin after each failed copy.

**Test.** `TestLostSourceOfARestoreCanBeGivenUp`.
