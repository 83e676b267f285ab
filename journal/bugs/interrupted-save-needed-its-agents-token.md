# An interrupted save blocked a checkout until its agent could write

**Found by** an independent tester (a model) of the clients.

**Symptom.** A token expired during `save`. With a token for another agent, or after a suspension, every command in the checkout failed.

**Cause.** The recovery opened the old agent, to fence it, before it asked for the receipt.

**Fix.** If that open is refused, it asks for the receipt in the recorded epoch, which any client may do. If the change is not stored and its writer cannot be fenced, the outcome stays unknown, and its files get `outcome_expired`.

**Cost.** In that last case the next save needs `--resolved`.

**Test.** `TestInterruptedSaveEndsWithoutAccessToItsAgent`.
