# Import refused one of two repositories

Found by an independent tester (a model) of import and export. With two repositories in one store, the next commit of the first was refused,
and the advised `--replace` deleted the second from the store.

The import compared its source only with the last imported commit, which was the other repository's. A full clone that lacks that commit
is now compared with the newest import that it has, unless a later one replaced the whole tree. That costs a git call for each import in between.

Test: `TestImportUpdatesOneOfTwoRepositories`.
