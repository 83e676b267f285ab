# Export took the wrong parent after an old release's import

Found by a check of the documented limits.

## Symptoms

An old release imported a second commit under another agent name, and its tag was deleted. The export carried upstream's changes as its own.

## Cause

To save time, the search for such an import covered only the default agent names.

## Fix

It covers all agents, but only the positions before the first record that names its writer.

## Cost

Until the first import after the upgrade, an export reads the history since the last export to that repository, whose git directory caches the searched position.
Without the cache, as a tester noticed, every export read the whole history since the last import.

## Tests

`TestExportFindsAnUnrecordedImportOfAnyAgent`, `TestExportSearchesEachPositionOnceForUnrecordedImports`.
