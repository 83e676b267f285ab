# A resumed import tagged an incomplete tree

Found by an independent tester (a model) of import and export. An import was killed, reverted and run again with `--replace`.
It exited with 0, and its tag lacked the 256 reverted files.

The resumed import took every later change for an edit of a finished file, and kept it, even with `--replace`.
Now `--replace` keeps nothing, and no import keeps a path that is back in its state from before the interruption.
The history cannot tell a revert from an agent's intended deletion, so the import refuses and names the export to run first. That export is the cost.

Tests: `TestImportAfterARevertedInterruptionIsCompleteOrRefused`, `TestResumedReplaceMakesTheTreeEqualOrRefuses`.
