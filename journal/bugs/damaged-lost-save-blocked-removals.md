# A damaged lost save blocked removals

**Found by** an independent tester (a model) of combined faults.

**Symptom.** No member could be removed while a running one had the damaged last copy of a lost save.

**Cause.** The report of the loss used the intact tail, but health and proofs still counted the damage.

**Fix.** They omit damage above the cut of a lost segment. Its repair is still requested.

**Cost.** Status lists the loss, but not that damage.

**Tests.** `TestLastCopyThatIsDamagedBlocksNoDrain`.
