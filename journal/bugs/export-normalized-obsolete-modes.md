# An export normalized mode 100664

**Found by** an independent tester (a model) of the tools.

**Symptom.** A tree with mode 100664 came back with 100644, and so with another ID.

**Cause.** The store has one mode for regular files, and git's commands print normalized modes.

**Fix.** If the tree ID shows a difference, the import parses the tree objects, and saves a path list record for each obsolete mode. The change format stays as it is.
The export gives that mode to a file that equals the imported one. `git fast-import` refuses the mode in a command, but keeps it when it renames an entry out of a tree that `git mktree` wrote.

Comparing the records of two positions missed an import that changes only modes, because it has the position of the previous export. A branch without an imported parent now has its modes read from git.

**Cost.** Such an import lists the source twice more, and saves a tag and at least one change for each mode. Each exported commit that writes such files leaves one unreferenced tree, which `git gc` removes.

**Tests.** `TestExportKeepsNonstandardModes`, `TestExportNormalizesTheModesOfEditedFilesOnly`.
