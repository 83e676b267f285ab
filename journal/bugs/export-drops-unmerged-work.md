# Export dropped a branch's unmerged work

Found by an independent tester (a model) of the tools.

## Symptoms

After `import --replace` of the same commit, the next export deleted the branch's work. After a squash merge, an export that undid a part of it, and an import, the next export dropped that change with no diff.

## Cause

The check ran only if the imported commit differed, and covered only the branch's net difference, in which a change and its undoing cancel out.

## Fix

The check runs after any later import, for every path that an unmerged commit touched.

## Cost

If upstream edits a file whose changes cancel out on a squashed branch, the next export needs a new branch.

## Tests

`TestExportKeepsAChangeThatUndoesASquashedOne`, `TestExportKeepsWorkThatARepeatedImportReplaced`.
