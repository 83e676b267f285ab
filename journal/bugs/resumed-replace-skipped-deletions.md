# A resumed `--replace` skipped its deletions

Found by an independent tester (a model) of import. A plain import after a killed `--replace` made the remaining overwrites, kept the files that were yet to be deleted, and reported success.
A refusal also advised a plain import that failed.

Only the overwrites knew of the interrupted `--replace`. Now an import that relies on it refuses if an older surplus file would stay; deleting it would let a plain import remove unmerged work.
The advice is given only if a second plan, without `--replace`, has no refusal. That plan is the cost.

Tests: `TestPlainImportDoesNotFinishAReplaceThatHasDeletionsLeft`, `TestRefusalDoesNotAdviseAPlainImportThatFails`.
