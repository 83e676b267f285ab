# A directory import published or deleted the wrong files

Found by an independent tester (a model) of the tools, and by one who followed public bug reports.

## Symptoms

An unreadable or moved git directory published an excluded file. `--replace` deleted a submodule, the files of an unreadable directory or outside a sparse working tree, or, with `GIT_LITERAL_PATHSPECS=1`, tracked files. An unreadable file failed the import halfway.

## Cause

"Not a git repository" counted as "no repository". Git skips what it cannot read with a warning and exit code 0. Only names came from the index, and the check did not read the files.

## Fix

Those errors and warnings refuse the import. Submodules and sparse paths come from the index. The pathspec variables are removed from git's environment. The check reads every file.

## Cost

A directory is read once more. A populated submodule is imported as its entry, not as its files.

## Tests

`TestDirectoryImportKeepsWhatGitAddKeeps`, `TestDirectoryImportRefusesAWorkingTreeWhoseRepositoryMoved`, `TestDirectoryImportSavesNothingIfAPathIsUnreadable`.
