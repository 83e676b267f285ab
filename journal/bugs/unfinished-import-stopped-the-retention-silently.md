# An interrupted import stopped the retention, and `status` was clean

**Found by** a reviewer (a model), in the list of known issues.

**Cause.** No collection passes the start of an unfinished import, whose rerun needs that history to tell its own changes from agents' edits. `gc` says so, but a retention just waited, and the archive grew.

**Fix.** The wait stays, since collecting that history could make the rerun undo edits. Once a collection is due, `status` lists it as a problem, with the command that finishes the import.

**Test.** `TestStatusNamesTheImportThatStopsTheRetention`.
