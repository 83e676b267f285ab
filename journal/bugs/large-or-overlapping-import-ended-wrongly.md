# A large or overlapping import ended wrongly

Found by an independent tester (a model) of import and export.

**An agent's deletion was undone.** Upstream renamed a directory of 2,201 files, and an agent deleted one of them during the import. The import created it under the new name.
Only the lost change was merged again, and the rename's put was in another change, so git saw two equal deletions. Now one change has both halves of each rename (`PairRenames`).
A deletion that frees another file's path still goes first. The first idea, to hold back all puts once a deletion has lost, was dropped: a kill between the two phases would lose an edit that the rename carries.

**An import that saved nothing completed another.** It had no start record, so it never checked for an overlap, and any commit's complete record ended every open attempt. An export then deleted hundreds of files.
Each import now checks the records before it completes. A pause after that check is harmless too: a complete record does not end another commit's attempt that began at the same position (`ImportRecord.Ends`).
A pause in that window can still move the tag `import` back until the next import.

**`export --parent` committed half of an import,** because it discarded the start records with the complete ones. It keeps them now, and accepts `--skip-unfinished-import`.

Cost: one more rename detection in an import of more than 4,096 files, and one more listing of the tags.

Tests: test/imports/concurrent_import_test.go.
