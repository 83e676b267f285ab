# The import of a sparse source ended an interrupted import

**Found by** an independent tester (a model) of the fix for [sparse checkouts](import-deleted-files-outside-a-sparse-checkout.md).

**Symptom.** An import was killed, and `export` refused the position. After `import --replace` of a checkout with one prefix, the export exited with 0, and had 511 new and 7,489 old files of another directory. A sparse git working tree had the same effect before that fix.

**Cause.** Every complete `--replace` marked the interrupted imports as superseded, although a sparse source keeps the files that they wrote.

**Fix.** Only a source that is not sparse does.

**Cost.** The interrupted import must be repeated or skipped, even if the sparse source has replaced all of its files.

**Test.** `TestReplaceFromASparseCheckoutEndsNoInterruptedImport`.
