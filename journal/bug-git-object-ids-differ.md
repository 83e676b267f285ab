# A tree id changed silently, and git refused a binary patch

Found by an independent tester (a model) of the tools.

## Symptoms

A tree with mode 100664 came back with another id and no warning. `git apply` refused a binary patch in a SHA-256 repository.

## Cause

`git ls-tree` prints normalized modes. Patches always had SHA-1 ids.

## Fix

The import computes the tree id of the files that it stores, and warns if it differs; the store has no such mode, so the id cannot be kept. A binary patch uses the format of the newest imported commit.

## Cost

A binary patch lists the tags. While the sequencers are down it waits 3 seconds, and has SHA-1 ids.

## Tests

`TestImportWarnsIfAnExportWouldHaveAnotherTreeID`, `TestBinaryPatchAppliesInASHA256Repository`.
