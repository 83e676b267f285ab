# An import's rollback undid the work of others

Found by an independent tester (a model) of the rollback of an import that loses a conflict.

The rollback deleted the files of another, running import of the same commit, which then exited with 0. It ignored an agent's move of an imported file.
Agents' versions that it restored counted as an import's, so the next import replaced them without `--force`. Repeating the last complete import was refused afterwards.

It undid every unfinished attempt of the source, in many changes, based on the newest versions. Removing it was considered: a conflict would again block every import and a plain export.
Now it covers only the changes for which this process holds a receipt, and is one change that is based on their versions. It is refused if another import overlaps, if any other change names one of the paths,
or if the import replaced a state that no imported commit holds. An import that does not fence an unfinished one saves that one's first file again, so a delayed rollback loses a conflict.
That guard does not cover an import that has only deleted files so far; there the check of the records, just before the save, is the only one.

The cost is that more conflicts leave a partial import, and need the export that the error names.

Tests: `TestRollback...` and `TestImportInvalidatesTheRollbackOfAnImportThatItDoesNotFence`.
