# A directory import refused a `.git` that is no repository

Found by an independent tester (a model) of import and export. A test fixture or a leftover `.git/hooks`, in the source or above it, made the import fail, although `git add .` accepts it.

The fix for unreadable repositories took every non-empty `.git` for one. As in git, a readable `.git` now counts only with `HEAD`, `objects` and `refs`, or as a `gitdir:` link.
One with an index, at or above the source, is still refused: it is a damaged repository, and ignoring it would publish its excluded files. The cost is three `lstat` calls for each `.git`.

Tests: `TestDirectoryImportAcceptsADotGitThatIsNoRepository`, `TestDirectoryImportRefusesItsOwnDamagedRepository`.
