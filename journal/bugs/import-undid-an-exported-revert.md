# An import undid a revert that a merge had dropped (partly open)

**Found by** an independent tester (a model) of the tools.

**Symptom.** A change is exported, merged and then reverted. After an export to a new branch, a merge and an import, the change is back in the store. Every step exits with 0, and the new branch is the one that the import advises. Two squashes of one branch have the same effect. After a cherry-pick of the second of two exports, `--replace` discards the first edit.

**Cause.** A new branch starts on the imported commit, where the undo is no difference, so git's merge keeps the first export. The import counts the second export because its tree holds the path's state. It counts a rewritten export for every file that it changes.

**Fix.** The export is unchanged, and nothing new is recorded. The import has two more checks.

1. It takes the exports whose trailers entered the source's history since the last import, and compares each with its own imported commit. The parts at which the store equals that base again are reverted. It refuses a file if the source, the export's commit and every merged or exported descendant of that commit have such a part. A descendant without it has the revert as a difference, which a merge applies, so whatever follows is upstream's decision. The way forward is to commit the revert in git, or `--discard-reverts`. This also covers an old export that is merged after an import.
2. A rewritten export counts for a file only if it has all stored edits that do not conflict, since the import or since a state that an older commit holds. Otherwise the usual export is advised.

A file that an import has changed since the export is exempt from the first check: `--replace` removes unmerged work, which must return after its merge.

**Still open.** A squash without trailers leaves no fact that upstream took the export; guessing it from content caused two of the false refusals below. A hunk that upstream has edited inside, or a created file that it has renamed, no longer counts as the exported change. Neither is a file checked that an import has changed since the export. After a real merge and a later squash of one branch, a revert to the merged version is not seen, because only the imported commit is taken as a base.

**Cost.** An operator who wants upstream's version of a reverted change needs the flag. A hunk that a reviewer dropped from a squash needs an export if its branch is gone. With upstream edits to every file, the import took 1.9 s against 0.5 s after a squash of 4,000 files, and 0.45 s against 0.36 s after a merge of 2,000 (one run each).

## Defects of that fix, 31395e28

Another independent tester found these before a release had them.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Files that had only gained lines were refused (29 of 2,000), and so were some clean squashes. | Two diffs align repeated lines differently, so an edit that a text has seemed to be missing. | Edits count as missing only if applying them brings the text closer to the exported one. This is one verdict for each file, to keep it at one more diff. |
| That verdict let a misaligned edit hide a real revert: 11 of 1,082 generated files got a reverted line back. | The two distances cancel. | An edit also counts if it adds a line that the text has nowhere, or deletes one that the export has nowhere (`TestMisalignedEditDoesNotHideAMissingOne`). A revert of only repeated lines can still be hidden so, and one more of 689 generated squashes is refused. |
| A stash or an unrelated branch turned the check off. | Any descendant counted as carrying the revert. | Only the source's history and exports count. |
| So did an interrupted import. | The agents' edits after its start counted as its own. | The history says which paths it wrote. |
| The import after 200 cherry-picked exports took 3.6 s against 0.6 s. | Git listed the base for each export and batch. | Once for each batch: 1.7 s (one run each). The rest grows with the number of exports. |

An agent that moves merged lines is still refused: git's merge of a new branch keeps them at the old location too.
The check is skipped if another repository was imported last (`TestKnownIssueImportUndoesARevertAfterAnotherRepositorysImport`). A fix was not tried; it needs each export's own base, which the newest import is not then.

## Failed attempt: 5b43df0f, removed before any release

It had four parts.

1. A new branch continued the newest export in the history of `HEAD`, if one of that export's paths had changed again.
2. The import repeated git's merge of each exported version of a path with the current one, and refused if the source had a hunk by which the result differed from the store. A later export that descended from the first and lacked the hunk lifted the refusal. The error advised exports with `--at`, and a cherry-pick.
3. Every export left a record in `cutlog/exports-v1`, so that part 2 knew squashed exports whose branch was deleted.
4. A rewritten export counted for a file only if merging the stored version into it added nothing, or conflicted.

Its own tests and the model test passed. A second independent tester compared it with the two earlier binaries, and found these in plain use:

| Workflow | Result | Cause |
| --- | --- | --- |
| Upstream reverts the merge of an export. The agent fixes one of its files, and exports to a new branch. | The merge brought only the fix, and `--replace` deleted the rest of the work, with exit 0. | Part 1 took ancestry to mean that `HEAD` has the export's changes. |
| A reviewer has a rejected export checked out. | The new branch had that export, and its secret, in its history, even with `--parent`. | Part 1 took any `HEAD` for upstream. |
| Upstream creates a file at the path of a rejected and deleted one. | The import was refused, also after the advised steps. | Parts 2 and 3 took any content at that path for the exported file. |
| Upstream reverts one of three exports that it squashed without trailers. | The import was refused, and the advised cherry-pick applied the reverted change again. | Part 2 compared older exports with a newer import as their base. |
| Upstream edits the line next to the undone one, or renames the file, after a squash. | The revert was still lost. | Part 2 needed an identical region at the same path. |
| A merged `--every 1` export of 100 files and 200 changes. | The import had not finished after 160 s, against 0.3 s. | An ancestry query for each path and export. |
| Two exports edit 2,000 to 4,000 files. | The import took 12 to 30 times as long. | Parts 2 and 4 ran git for each path. |

All four parts were removed. Records that part 3 wrote have the old format and state a true fact, so they can stay.

Advising the merged branch instead of a new one was considered and not tried. It has part 1's flaw: after upstream has reverted the merge, that branch delivers only the later edits.

## What a sound fix needs

- Ancestry does not show that upstream has a change (`git revert`, `merge -s ours`), and equal content does not show where it came from. The attempt guessed in both directions.
- `HEAD` is not upstream. A parent other than the imported commit must be the user's choice, or follow from a named upstream ref, and the export must print it.
- An export whose tree holds a state has not necessarily delivered it. One direction is to count it only if a commit in the source's history has the undo as a difference. Each export must be compared with its own base, not with the newest import.
- A refusal's advice must end in a successful import, and must not change what upstream decided. Test it with upstream's own reverts, renames, adjacent edits and reused paths, which the attempt's tests mostly lacked.
- The model test accepts any refusal whose remedy works, so it cannot see a false one. Compare random workflows with the previous binary too. That comparison also showed, by reading, one correct refusal by the attempt: of an edit that a rebase had dropped.
- Git must run once for each commit or batch, not for each path.
- Another clone cannot know an export that was squashed without its trailers, except by checking every stored version of a path.

**Tests.** `test/merges/dropped_reverts_test.go`. Expected failures: `TestKnownIssueImportUndoesARevertOfASquashWithoutTrailers`, `TestKnownIssueImportUndoesARevertOfAChangeThatUpstreamRewrote`, `TestKnownIssueImportUndoesARevertToTheMergedVersionOfASquashedBranch`. Ways around: `TestMergedBranchCarriesTheRevertOfItsExport`, `TestCherryPickCarriesTheRevertOfASquashedExport`.
Against the failed attempt's regressions: `TestNewBranchDeliversTheWorkOfARevertedMerge`, `TestNewBranchDoesNotContinueACheckedOutExport`, `TestImportAcceptsAnUpstreamFileAtThePathOfARejectedOne`, `TestImportAcceptsThatUpstreamRevertedASquashedExport` and `TestImportAcceptsThatUpstreamRevertedARevert`.

**Second reading of 4c2c1644.** The tests became weaker, as the removal requires, and the expected failures have fewer cases than the removed tests. The two for reverts check one path instead of five, and only `--replace`.
That commit left these without a test: a plain import; a squash followed by a merge; a squash without trailers, also from another clone; an undo that is never exported or never merged; a first export that is merged after the second one, or after an import.
The next attempt can take them from 5b43df0f. The model test is again as before the attempt, and the test of revert's advice is stricter.
