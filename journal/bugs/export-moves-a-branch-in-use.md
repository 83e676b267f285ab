# Export moved a branch that was in use, or created none

Found by an independent tester (a model) of the tools, and by one who followed public bug reports.

## Symptoms

An export to an unborn branch that was checked out made the next commit delete every file. `git rebase --abort` dropped an export. A symbolic ref was overwritten. A name like the output of `git describe` gave success and no branch.

## Cause

The check skipped new branches, and `git worktree list` shows a rebase as a detached head. The branch was resolved as a revision.

## Fix

The export lists the refs, reads each working tree's state of a rebase or a bisection, and names an unused branch when it refuses.

## Cost

After `git init`, export to another branch and switch to it.

## Tests

`TestExportRefusesBranchesThatAreInUse`, `TestExportCreatesABranchNamedLikeGitDescribe`.
