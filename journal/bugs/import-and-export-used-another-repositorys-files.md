# An import and an export used another repository's files

Found by an independent tester (a model) of import and export. With two repositories in one tree, an export committed all files of the other one.
An import wrote upstream's edit into the other's similar file, and a directory rename moved the other's files. Each exited with 0.

Cause: nothing knew who owned a path. Whatever the repository lacked counted as the agents' new file.

Fix: `lineage.FindForeignPaths` returns the topmost files and directories that the repository lacks and another repository's import has saved. Agents' new files below such a directory go with it.
The export excludes them as it excludes paths outside `--prefix`, and builds on its own repository's newest import, so it no longer needs `--parent`. The import drops them from the candidates for renames, and `--replace` keeps them.
The evidence is the imports' own changes. After a collection it is each file's version, which still lies in the range of an import's records.
A directory whose versions are all the agents' cannot be attributed then, nor can such a file in a shared directory. The export refuses it, unless `--prefix` or `--skip-unexportable` decides.
The first version doubted only paths at the root, and a second tester (a model) got `src/b/private` published after `gc`. The remedy of a conflict also named the other repository's import as the parent.

Not built: a record for each owned path. Tags are the only durable place, and two repositories may interleave thousands of files. Stores of earlier releases would still need the evidence above.

Cost: in a tree with several repositories, an export reads the other repositories' import changes, and lists the tree to compute its digest.

The second version still took the other's lone, edited file in this repository's directory for the agents' own. Once the tree of another repository's import is collected,
every file that agents saved between it and the next retained tree is uncertain, unless this repository or its newest export has it. So an export refuses more often after `gc`, and `--replace` keeps more.

A file that agents created in a shared directory stayed unowned after one repository had merged it, because that import found it equal and saved nothing.
In a tree with several repositories, an import now saves every file that the source has added, with its stored content. That gives the evidence above without a new record. It costs one more version of each such file.
For merges from before the second repository's first import, the files of the newest settled export count as the first repository's. That costs one more listing of the tree.

Still open: such a file goes to every export until it is merged, since nothing says whom agents meant it for. `--replace` with a commit that shares no history with any import still replaces the whole tree.

Two related bugs:

- A shallow clone hid a force push of the first repository, whose first import has no root record. Only the first root record is surely another repository's, so any other now needs a full clone.
- Release f23ab09 wrote no root records. After an upgrade, `gc` dropped the first repository's tree, and its import advised a `--replace` that deleted the second. Each mixed import of that release now counts as a possible repository.
  Importing the second repository again records its roots, and the error says so.

Tests: test/imports/several_repositories_test.go.
