# Revert as a three-way merge

## Problem

`revert` restored whole files. Any later edit of a file, even 30 lines away, left that file out, and `--force` dropped the edit. On a real repository, `revert --agent` restored 0 of 3 files.
Because it left files out, it could undo half of a move. About 800 lines guessed moves by similarity ([revert-dependencies.md](revert-dependencies.md), and [the bugs of revert](bugs/README.md#revert)), and three known cases still lost text.

## What is atomic

| Option | Verdict |
| --- | --- |
| Each file, with guessed groups | The old design. Each better guess left a smaller gap. |
| Each change | Still splits a move that took two changes. |
| **The whole command** | Kept. It needs no guess. The price is refusals, so `--exclude`, `--ignore-dependencies` and `--no-commit` go with it. |

The price, on the 973 commits of this project up to ce48c43, each saved as one change and reverted alone
(`go test ./test/reverts -v -run RefusalShare -history-repository REPOSITORY`):

| Later commits | Refused | Only because text was removed | Files that conflict |
| --- | --- | --- | --- |
| 1 | 7.7% | 0.7% | 6.7% |
| 10 | 28% | 0.9% | 12% |
| 100 | 71% | 6.4% | 39% |

The third column is the cost of the one rule that is stricter than git's. Git takes "both sides removed these lines" as agreement. But the other agent may have moved them: the revert of a move from `a` to `b`,
after another move from `b` to `c`, would then report success with the text in both `a` and `c`. An insertion that both sides made is still agreement. Git also follows renames by similarity, and this does not.

Consecutive edits of a file by the reverted agent are one merge. That is faster, and needs no content at all if nobody else wrote the file, so it also undoes a version that does not decode.

## Repeating a revert

The strict rule makes a second run conflict with the first, and a revert of several changes must be resumable.

| Option | Verdict |
| --- | --- |
| Accept a file that already equals the result | Cannot tell a finished revert from another agent's move. With interleaved edits of one line, the newest step conflicts before the result is known. |
| Undo the earlier revert too, then everything | Needs no new concept, but one edit of a restored file between the kill and the rerun is a conflict. |
| Merge again, and consult a record only on a conflict | Not exactly once. Reverting `axxb` → `axb` twice, with `y` inserted after `a` in between, gives `ayxxxb`. |
| **A trailer in each of the revert's changes** | Kept. It is atomic with the change, and names the edits that are undone in that change's files. |

Only the saving agent's trailers are read: one history query, and the reverted agent cannot hide its edits behind a forged one. Another saver's repetition is a conflict, unless it only inserts lines.
A first draft ignored a trailer for each file that was again as the change left it. That would restore some files of a move and skip the others, so the test is now on all files together.

That test alone was too narrow: after someone reverted the revert, one unrelated edit of any file made the next revert exit 0 and save nothing, even with `--force`.
So a trailer is also dropped for a file if the edits since the revert share a hunk with that revert's inverse. Both diffs have the same base, so repeated lines cannot shift them apart.
Comparing only the current file fails twice: the reverted agent may have made the edit again, and a revert of an older change may undo the hunk. Only other changes count, and the hunk must remain after the pending steps.
If only some files qualify, the later change may be a move of the restored text, so that is the conflict `reapplied`.
Comparing only the ends of each interval between reverts missed a hunk that came back and was then edited. Each version in the file's history is now compared, hunk by hunk, at the price of one query for each file that has changed since its revert.
A change that brings back only some lines of a hunk is the conflict `reapplied`: a line such as `}` proves too little to revert again unasked.

Hunks are compared at their offsets, so a line that came back elsewhere still gave "reverted before" and exit code 0. Deleting it would guess that another agent's line is the same edit, so it is the conflict `repeated`, even with `--force`.
Counting every removed line would refuse after any new `}`. Only a whole hunk counts, or a line that the reverted file lacked, and only while the result has it.

## Conflicts

`--force` could restore whole files, as before, or only the conflicting hunks. It does the latter, because dropping a distant edit was half of the original complaint.

Markers from several steps would nest. `--no-commit` therefore runs the steps twice, once with each side winning, and marks the differences between the two results.

After a lost save, only the files with a new version are merged, once each, with the planned result as one side. A writer that pipelines a save of one file every millisecond
beat all 100 attempts in 3 of 6 runs; the file is then a conflict. Before its first save, a revert waits for the outcome of its agent's last change, because that of a killed run may still be in flight.

## The merge against git 2.39

`go test ./internal/model/linediff -v -run Git -merge-seeds 10000 -merge-repository REPOSITORY` compares with `git merge-file`.

| Inputs | Agree | Only cutlog conflicts | Only git conflicts | Clean, with different results |
| --- | --- | --- | --- | --- |
| 10,000 random, distinct lines | 10,000 | 0 | 0 | 0 |
| 10,000 random, half of the lines one of three: before | 9,829 | 113 | 53 | 5 |
| the same, after aligning changes | 9,961 | 19 | 19 | 1 |
| 9,208 reverts of one file in this project's history, before and after | 9,207 | 0 | 1 | 0 |

The diff slid every run of changed lines as far down as it could. Replacing the first of several equal lines thus became an insertion and a separate deletion, which the merge took for the other side's deletion.
Git stops a run where it faces a change of the other text, and so does this diff now. In the remaining case, two shortest diffs exist, and an insertion that both sides made is applied twice. Git did that to one of the earlier five.

The model (`TestRevertModel`) has edits, renames, moves in one or two changes, repeated lines, concurrent saves and kills. In 300 seeds, 102 reverts were refused; `git revert` without renames refused 98 of those and no other.

## Speed

`go test ./test/reverts -run '^$' -bench RevertOfAnAgent -benchtime 1x` times the command on 10,000 changes. The cluster and the command shared 3 cores of a busy machine, so these are indicative.

| History | Seconds |
| --- | --- |
| 10,000 files | 1.0 |
| the same, each also edited by another agent, among a million other changes | 4.4 |
| one file of 2,000 lines | 0.13 |
| the same, with another agent's edit after each change: 10,000 merges in sequence | 5.8 |

The last case grows with the file's size, because each step reads two versions and compares the whole file.

## The resulting rules

| `reason` | Conflict | With `--force` |
| --- | --- | --- |
| `overlap` | A later change edited the reverted lines, or adjacent ones. | Those hunks get the revert's side. |
| `removed` | A later change removed the reverted lines, or the file. It may have moved them, and renames are not followed. | The text stays wherever it went. A file that was only edited returns. |
| `edited` | A later change edited a file that the revert would delete. | It is deleted. |
| `unmergeable` | A later change edited a binary file, a symlink, a submodule, a file with the attribute `-merge`, or an unreadable version. | It gets its earlier content. |
| `reapplied` | A later change undid a part of an earlier revert of the same edits: some lines of a hunk, or only some files. | It is reverted again. |
| `repeated` | A later change added text that an earlier revert of the same edits removed, at another offset: a whole hunk, or a line that the file then lacked. | The conflict stays until you remove that text. |
| `collision` | A path would be both a file and a directory. | The conflict stays. |
| `unsavable` | The earlier version was redacted or does not decode, or the result is not allowed in a new change. | The conflict stays. |
| `contended` | Other agents saved the file during each of 100 attempts. | The conflict stays. |

The execute bit merges apart from the content. `merge=union` is ignored, because it would keep the reverted lines.

`--no-commit` writes nothing if the checkout lacks a selected change, or if a path has a local edit, is a submodule or is outside the checkout.
Nor does it restore a file that is ignored, by the current rules or the restored ones. A revert without `--no-commit` does.

A revert is one change, unless it exceeds the limits of one. It then saves new files first, edits next, and deletions last; only a deletion that frees a path precedes its put.
Every file is merged before the first change is saved. If a concurrent save then conflicts, the changes that were saved stay, and are listed.

Run an interrupted revert again to complete it. Each of its changes has a last line such as `Cutlog-Reverts: a17 101-9002`, and a later revert skips the edits that this names.
It reads only the lines of its own agent, so keep `--as` (default `$CUTLOG_AGENT`, or `revert`). A file's edits count again once any later change undoes a hunk of that revert, or adds one of its lines again between the same lines.
If they were edited since, that is a conflict. Text that shares no line with them is a new edit.

## The result as JSON

| Member | Contents |
| --- | --- |
| `positions` | the saved changes |
| `files` | `path` and `op` of each file that was saved or written or, if `dry_run` is true, would be |
| `edited_since` | the conflicts: `path`, `reason`, the `agent` and `position` of the last other edit, and `markers` if those were written |
| `already_reverted` | `path`, and the `position` of the earlier revert |
