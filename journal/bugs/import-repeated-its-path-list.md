# Every import listed the unmerged files again

**Found by** an independent tester (a model) of the tools.

**Symptom.** With 60,000 unmerged files, each one-file import took 3 s and 619 positions instead of 0.5 s and one.

**Cause.** A regression of [another fix](shallow-import-refuses-an-old-unmerged-file.md). Each change had room for 97 paths of the greatest depth, and no record named an earlier list.

**Fix.** The paths' real length and depth size the changes. A record names the previous import's changes if the list is equal.

**Cost.** Each such import reads the previous list, and saves all of it again if one path differs. The case above takes 0.7 to 0.9 s, against 0.4 s without lists.

**Tests.** `TestImportListsUnmergedFilesInOneChangeAndOnlyOnce`.
