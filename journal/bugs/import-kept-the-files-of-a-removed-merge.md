# Import kept the files of a removed merge

Found by an independent tester (a model) of import. A force push removed an imported merge whose first parent had an unrelated history. The next import kept its files.

Only the root of the first parents was recorded, so the missing commit seemed to be another repository's. Now every root is recorded, at the cost of one tag each.

Test: `TestImportDoesNotKeepAFileOfARemovedMergeWithAnotherRoot`.
