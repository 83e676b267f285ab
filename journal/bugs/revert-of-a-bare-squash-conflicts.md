# Agents' revert of a squash without trailers conflicts

**Open, and no fix is safe.** Found by an independent tester (a model) of imports.

**Symptom.** Upstream squashes a whole export and drops its trailers. Agents revert the change. The next import conflicts, and `--on-conflict store` keeps the revert.

**Why it stays.** Take an export whose only change is `version = 1` to `version = 2`, which agents then revert.

- In one history, upstream squashes the export with the message "Release". The agents' revert should stay.
- In another, upstream abandons the export, and commits the same edit by itself with that message. Upstream's edit should apply.

Both have the same git objects and the same store, so an import must give both one result. Either clean result silently drops one side's work, and the importer once did that in the second.
Requiring several changes only moves the example: a version number is often in two files.

Upstream's own revert of such a commit is [accepted](upstreams-own-revert-undoes-an-unmerged-export.md), because upstream has then had and rejected exactly that content, whoever typed it.

**Test.** `TestKnownIssueImportConflictsAfterAWholeExportAndARevert`.
