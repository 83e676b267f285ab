# Export dropped files after an interrupted import

Found by an independent tester (a model) of import and export. After a killed import and a complete one from another source,
every export exited with 0 and lacked about 500 stored files.

There were two causes, both from the fix for an import and an export that refused each other. The export guessed that the user wanted an unfinished
import left out. And the second import skipped equal files, so the history still showed them as the killed import's.

An export of a partial position fails, and names `--skip-unfinished-import`. An import saves again the equal files that another source's
interrupted import wrote. That costs their upload, and a read of the history since the interruption.

Tests: `TestExportKeepsACommitImportedAfterAnInterruptedDirectory`, `TestExportKeepsADirectoryImportedAfterAnInterruptedCommit`.
