# A sparse sync missed files above its prefixes

**Found by** an independent tester (a model) of the work tools.

**Symptom.** After a parent of the prefix became a symlink, each save lost and advised a sync, which named nothing. The first sync of a migrated checkout merged a `-merge` file.

**Cause.** Differences are listed only below the prefixes. Format version 1 stored the ignore files above them, but not the attributes.

**Fix.** A sync looks up the prefixes and their parents, and reports a file there as blocked while unsaved files are below it. It first loads any missing attributes at the checkout's position.

**Cost.** One more request in each sparse sync.

**Test.** `TestSparseSyncNamesAFileAboveItsPrefix`, `TestSparseCheckoutOfVersion1ObeysTheFormerAttributesAboveItsPrefix`.
