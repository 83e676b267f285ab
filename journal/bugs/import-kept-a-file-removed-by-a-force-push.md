# Import kept a file that a force push had removed

Found by an independent tester (a model) of the fixes. Upstream amended the last imported commit to remove a file. An import from a fresh clone
exited with 0 and kept the file, and the next export added it back.

The fix for two repositories in one store took every mixed import that the clone lacked for another repository's. An agent's unmerged file also makes an import mixed.
A mixed import now records its root commit, and counts as another repository's only if the clone lacks that too. Otherwise the import refuses, and names the export and `--replace`.
Comparing the paths that the missing import wrote was rejected: an amend can remove all of them.

The cost is one tag and one walk of the first parents for each mixed import. A second repository that an earlier release imported has no such record, so the next commit of the first is refused, as in that release.

Tests: `TestImportDoesNotKeepAFileThatAnAmendRemoved`, `TestImportKeepsAnotherRepositoryFromAShallowClone`, and the model test `TestToolsDropNoWorkAcrossForcePushes`.
