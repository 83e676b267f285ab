# Import kept a file that upstream had deleted

Found by an independent tester (a model) of the tools, who also suspected `log.diffMerges`.

## Symptoms

The file stayed after an import from a shallow clone, after the rerun of a killed first import, or with `log.diffMerges=off`. The next export added it back.

## Cause

Only a version that an import had written counted as imported, although an import skips equal files. A first import recorded no start. `git log -m` obeys the user's settings.

## Fix

The import asks whether the previous commit had the path, and refuses if it cannot tell. It also follows upstream's history from unfinished imports, and reads it with `git diff-tree`.

## Cost

A plain import from a clone that lacks the previous commit also refuses agents' files that are older than that import. `git fetch --unshallow` resolves it.
A file that an agent created after that import is refused if the shallow clone's own history deletes it.

If the deletion is older than that history, the file stays (`TestKnownIssueShallowImportKeepsAFileThatWasMergedAndDeleted`). The store and the clone's trees are then the same as if upstream had not merged the export yet,
so a record of exports would not help. Refusing every such file was tried: it also refused the unmerged file of `TestShallowImportRefusesOnlyTheNewFilesThatItsHistoryDeleted`, a case that works today.

No record can decide it. Take one store and one export of it with a new file, and two upstreams: one squashes the export and then deletes the file, the other makes two empty commits.
After one more commit in each, their clones of depth 1 have the same tree and message. They differ only in the ID of a parent that neither the clone nor the store has, and a hash reveals no ancestors.
Upstream acted after cutlog's last command, so nothing that cutlog wrote differs. The first needs the file deleted and the second needs it kept; only a refusal of both, or a fetch from the remote, is right for both.

## Tests

`TestImportFromAShallowCloneDoesNotKeepADeletedFile`, `TestResumedFirstImportAppliesUpstreamDeletions`, `TestImportFindsDeletionsInMergesWithAnyLogSettings`.
