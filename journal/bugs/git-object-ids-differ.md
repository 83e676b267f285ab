# A tree id changed silently, and git refused a binary patch

Found by an independent tester (a model) of the tools.

## Symptoms

A tree with mode 100664 came back with another id and no warning. `git apply` refused a binary patch in a SHA-256 repository.

## Cause

`git ls-tree` prints normalized modes. Patches always had SHA-1 ids.

## Fix

The import computes the tree id of the files that it stores, and warns if it differs. [Obsolete file modes](export-normalized-obsolete-modes.md) are kept.

After a SHA-256 import, a binary patch has two index lines, with SHA-1 and then SHA-256 ids. Git's `gitdiff_index` ignores a line whose ids are too long, and otherwise takes the last one.
The first fix used the format of the newest imported commit. Testers found that git then refused the patch in a checkout, and that without sequencers the lookup waited and chose the wrong format.

Empty directories and zero-padded modes are still lost. No fix was tried: `git fast-import` drops them from every tree that it rewrites, so the export would have to write its own trees.
The import would also have to record them, since the store has no entry for a directory, and the export's verification would have to allow for them. That is a new format and a second tree writer for trees that `git add` never creates, and no content is lost.
An export of the unchanged tree to the source repository is the imported commit, so it has the same id.

## Cost

Such a patch hashes each side twice, and has one more header line than git writes.

## Tests

`TestImportWarnsIfAnExportWouldHaveAnotherTreeID`, `TestBinaryPatchAppliesInASHA256Repository`, `TestBinaryPatchAppliesWithEitherObjectFormat`, `TestKnownIssueExportDropsAnEmptyDirectory`.
