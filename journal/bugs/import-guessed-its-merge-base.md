# An import guessed its merge base, and silently undid either side's work

Found by an independent tester (a model) of import and export, in about 20 forms. Upstream reverted a squash and landed it again; the import ignored that, and the next export deleted the lines.
Shallow clones, edits in review, unions, a restore, more than 32 exports, a patch and a reader's token each undid an agent's revert. Upstream's own change was dropped if it equalled a reverted export.

Cause: the importer guessed which exports upstream had taken, and put the guess into the merge base. Where evidence was missing, it selected a side.

Fix: [the import compares versions](../import-evidence.md). Four smaller causes had their own fixes:

- An empty `git merge-base` in a shallow clone stood for the empty tree. It is now a refusal, as is a first import from a shallow clone of a repository that may have begun as an export.
- A restore from copies kept the records of dropped exports, because their tags are at position 0. It deletes them now, and a commit whose history hash differs is never an ancestor.
- A shallow clone took its oldest import for the first, and so missed agents' earlier renames. Upstream's deletion of such a file was dropped. The model found this at seed 44.
- The attributes of a rename's target were not loaded.

Tests: test/merges/evidence_test.go, the package filehistory, and `TestImportMergesAsUpstreamAndAgentsWrote`.
