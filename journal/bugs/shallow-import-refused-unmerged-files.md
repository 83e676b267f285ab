# A shallow import refused unmerged files

Found by an independent tester (a model) of import. Nightly imports from clones of depth 1 failed once an agent's unmerged file had outlasted one import.

An import skips equal files, so without the last commit any file at its position might have been in it. Now an import records the newest agent's version that it skipped.
A file that was created later, and that no import wrote, was in no imported commit. Saving the skipped files again was rejected: agents would get conflicts on unchanged files.

The cost is at most one tag for each import, and a history query for each such file in a shallow import. An unmerged file that is older than a merged one needed [a further record](shallow-import-refuses-an-old-unmerged-file.md).

Test: `TestRepeatedShallowImportsKeepUnmergedFiles`.
