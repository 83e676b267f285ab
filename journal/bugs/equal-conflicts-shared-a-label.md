# Resolving one of two equal conflicts hid the other

**Found by** an independent tester (a model) of the checkout fixes.

**Symptom.** Two edited files with one name and content were deleted in the store. After `restore` of one and a rename of the other's directory, `save` published the second without a refusal.

**Cause.** The label of name and content mapped to one path, the last.

**Fix.** A label lists its paths, and a resolution removes one.

**Cost.** None.

**Test.** `TestConflictsWithEqualNameAndContentAreResolvedSeparately`.
