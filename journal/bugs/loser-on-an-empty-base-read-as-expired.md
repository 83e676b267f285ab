# A loser whose chain ended at an empty file read as expired

**Found by** `TestRedactionAgreesWithModel`, in most runs of one seed, after a change of the tables' sizes had moved the steps of a collection. 60 seeds of the earlier sizes pass.

**Cause.** An empty file has a row and no content. A collection removes the expired rows before it replaces the retained versions by whole copies.
Between those steps, a retained delta on an empty file has no base. It still decodes, and read correctly.
But a loser on that version has a chain that starts with a delta, which the read took for a collected base. It returned `position_expired` until the collection's last step.

**Fix.** Such a chain counts as expired only if it does not decode to the loser's hash.

**Test.** `TestLoserWhoseChainEndsAtAnEmptyFileIsReadableDuringACollection`.
