# An interrupted `--replace` blocked both import and export

Found by an independent tester (a model) of the tools. After `import --replace` was killed or lost a conflict, and an agent had saved, `import`, `import --replace` and `export` all failed.
Only `--skip-unfinished-import` and a `--replace` that removed the agent's work from the store led on.

A plain import refused the files that the interrupted `--replace` had yet to overwrite. It now finishes an import of the same commit, and keeps the agents' edits as unexported work.
No record of the flag is needed: without it, an import does not begin while a file differs.
An import that loses a conflict cannot finish, so it rolls its changes back, and the position can be exported.

Two other fixes were rejected. If `--replace` keeps edits, its tag does not name the source's tree. If the import completes around a conflicting edit, the next export undoes upstream's change to that file.
So an edit of a path that a killed import had yet to write still needs the export that the refusal names.

The cost is that a rollback saves the replaced files again, and the next import starts from the beginning.

Tests: `TestPlainImportFinishesAnInterruptedReplaceAndKeepsLaterEdits`, `TestImportThatLosesAConflictIsRolledBack`.
