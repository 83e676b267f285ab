# Import undid work that git did not have

Found by an independent tester (a model) of the tools.

## Symptoms

Without `--force`, an import undid: a change whose message began like an import's; files that an agent had added with a directory import; a deletion after a squash merge; the commits before a cherry-picked one; a file that the export had omitted; and an edit or a deletion between two directory imports. It also refused for good after an export that needed no commit.

## Cause

Three guesses. A message said who wrote a version. A trailer said that git had the whole position. Two equal snapshots said that nothing had happened in between.

## Fix

Every import records its start, with its agent and message, and its end. For each path that it would change, it finds the last edit, and looks the path up in the trees of the exports. Edits that cancel out are compared with upstream's history, and merged into its file to see whether it has them. An export without a commit leaves a file in the git directory.

Requiring equal content in a squashed export was rejected, because it refuses the usual squash merge in which both sides edited one file. Such a commit also counts for the files that it changes.

## Cost

Up to two permanent tags for each import, of 100,000. The import reads the history since the last exact one or, if that is long, queries it for each new file.
If an agent created and deleted a path that upstream then adds independently, the import asks for an export.

## Tests

`TestImportDoesNotTrustMessages`, `TestImportKeepsUndoneWorkThatUpstreamSquashed`, `TestImportKeepsWorkThatAMergedCommitLacks`, `TestImportKeepsWorkBetweenDirectoryImports`, and the model test `TestToolsDropNoWork`.
