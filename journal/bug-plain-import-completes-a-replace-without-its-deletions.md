# A plain import completes a `--replace` without its deletions

Open. Found by an independent tester (a model) of import. If a killed `--replace` had only deletions and creations left, a plain import of the commit reports success, and keeps the files that were yet to be deleted.
The next export commits them. Repeating the import with `--replace` deletes them.

The start record does not say that the import had `--replace`, so [the refusal](bug-resumed-replace-skipped-deletions.md) infers it from a remaining overwrite.
No fix was tried: it needs that flag in the stored record, because refusing every older surplus file would keep an interrupted plain import from resuming.

Test: `TestKnownIssuePlainImportSkipsTheDeletionsOfAnInterruptedReplace`.
