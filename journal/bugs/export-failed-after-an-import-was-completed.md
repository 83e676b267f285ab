# Export failed although no import was unfinished

Found by an independent tester (a model) of the fixes; the last case while fixing the others.

| Trigger | Cause | Fix | Test |
| --- | --- | --- | --- |
| An import that an export had skipped was completed at the exported position. | The tip's tree was computed from the current tags. | The commit names the imports that it leaves out in trailers. | `TestExportContinuesAfterTheSkippedImportCompletesAtItsPosition` |
| `import --directory --replace` followed a killed import that had deleted a file. | Only puts ended a path's partial state. | A record ends the killed import. | `TestReplaceSupersedesTheDeletionsOfAnInterruptedCommit` |
| A put without a mode undid the killed import. | The operation's mode, 0, was compared. | The resulting entry is compared. | `TestPutWithoutAModeUndoesAnInterruptedImport` |
| A complete import held an agent's edit of a killed import's path. | The equal file was not saved again. | It is. | `TestImportAdoptsAnEditedFileOfAnInterruptedCommit` |

Making the completing import save one more change was rejected: an export can also read the tags just before a running import adds its record.

The cost is one tag in the second case, and one query for each change that undoes a part of an unfinished import.
