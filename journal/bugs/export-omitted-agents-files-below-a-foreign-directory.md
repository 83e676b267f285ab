# An export omitted agents' files below another repository's directory

Found by an independent tester (a model) of import and export. Agents added `docs/a.md`, and another repository later created `docs/b.md`. The first repository's next export lacked `docs/a.md`, and exited with 0.
A file that agents moved into the other's directory appeared only as a deletion, and a file in a shared directory dropped out when upstream deleted its last file there.
After `gc`, no command could export a root file whose owner was unknown, because `--prefix` takes only a directory.

Cause: ownership was decided for the topmost directory alone.

Fix: `lineage.FindExportScope` examines each file below such a directory that no other import saved. The export has it if it is older than the other's first file there,
if this repository had its directory when it was saved, or if it has the content of a file of this repository that the store lacks.
The export refuses it if the other repository may have merged it, if the history was collected, if this repository had its directory only at its first version, or if it has only the name or half of the lines of a missing file. Similar files are not exported at once, because a licence header can make any two small files similar. The new `--include PATH` or `--skip-unexportable` then decides.
A branch that lacks an included file gets a commit with the whole tree.

Rejected: treating the whole directory as shared. Agents' later work on the other repository would then be published here.

Cost: an export from a tree with several repositories lists it once more, and reads the blobs of the files that agents deleted. If there are any, it also reads the agents' files below the other's directories. A refused path needs its flag on each export until upstream has merged it.

After `gc`, a file that preceded the other's directory was still left out. It is now refused if it is older than every imported version in that directory, or if this repository's newest export has it.

Still open: such a file is left out if agents have saved it since, no export has it, and `gc` has run. Its version then looks like that of any new file of the other repository, and refusing all of those would refuse most exports.
The warning names only the directory (`TestKnownIssueCollectionRemovesAnOlderFileFromAnExport`).

Tests: test/imports/export_scope_test.go.
