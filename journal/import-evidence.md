# An import compares versions, and guesses nothing

This replaces the merge base of [import-merge.md](import-merge.md). What git sees of the store is unchanged.

## The problem

The importer decided by content which exports upstream had taken, moved each across the later imports, and put the result into the merge base.
An independent tester (a model) found [about 20 ways](bugs/import-guessed-its-merge-base.md) in which that silently dropped one side's work. Each limit, missing commit and conflict in that computation selected a side.

## The rule

Git merges from the real ancestry: the last import and the merged exports whose history hash matches. Two searches in `filehistory` then read a file's versions, newest first.

**`BaseSearch` adds a hunk to the base** if both sides had the base's lines and then exactly that hunk, and agents wrote it. So a squash that either side edits again merges cleanly.
If a side has returned to the base's lines, equal text proves nothing, and the hunk needs one more fact:

- Agents reverted it: the one upstream commit that introduced it has the trailers of an export that had it. The revert must be the agents' own, and not an import's: upstream may be landing the export again.
- Upstream reverted it: an export had it, and the commit that introduced it has that export's trailers or [all of its changes](bugs/upstreams-own-revert-undoes-an-unmerged-export.md).

**`UndoSearch` makes a conflict** of each hunk that gives a side what that side made and undid: an added line, a removal, a path, a mode or a whole file. What an import wrote does not count for the store, so a reland applies.
A different edit of the same lines counts only if agents exported theirs, because a reviewer may have rewritten it.
A change does not count if upstream has had it since agents made it, and has lost it again. Without that, an independent tester (a model) got a conflict for nearly every `git revert` of an export whose earlier text agents had also written.

The store's versions are its retained changes. Before those come samples: the trees of exports and imports, or an export's commit, each followed by the imported commit that it descends from. That parent shows whether agents wrote a line.
Renames link the paths of a file: git's on both sides, those of single upstream commits, and the files that the store deleted in its last 50,000 operations or since a recent export.

Missing evidence is a conflict of the whole file in four cases: an unsettled export has neither tree nor commit; a recent version is redacted; an earlier release may have exported collected history;
or agents saved it [after versions that cannot be read](bugs/collected-patch-undid-a-revert.md), and either restored it or made an edit that upstream lacks. [Taken exports limit the last case](bugs/collected-gap-conflicted-in-the-nightly-cycle.md).

## What was tried

| Design | Result |
| --- | --- |
| A prototype: a side wins a conflicting hunk if it held the other's text, and the store's versions are the only evidence. | It ended 22 of 36 scripts, with 23.3% conflicts against git's 18.3%. Seven tests got a silently wrong result after `gc` or a rename, and a file with 20,000 versions took 723 MB. |
| Every undone change conflicts, on both sides. | Upstream's plain revert of a squash would conflict, although an export and upstream's commits decide it. |
| A squash counts as taken if a commit has several of an export's hunks. | Not built. It is the old guess: a version number in two files passes it. |
| Every file that agents wrote after a collected export conflicts. | Not built. With nightly collections, that is every file that agents ever edited. |
| Trailers count only for an export since the last import, any edit next to a reverted export conflicts, and so does the removal of a line that agents once edited. | 96 conflicts in 371 imports of the model, against git's 67. |
| An equal hunk is undone as soon as an older version lacks it. | Wrong: a line that agents had added counted as a removal that they had undone. An episode now ends only at a version with today's lines. |

## What it costs

These were silent, and are conflicts now: agents' revert of a squash without trailers;
a resolution in git that keeps an earlier text of the agents; and the first upstream change of a file after `redact`, or after `gc` removed its revert. `--on-conflict store` gives the former result for the first.

The model passed 204 seeds but for two, which showed an advised export that could not be merged and a fault of its own oracle. 304 of 1,240 imports conflicted, and 252 of git's merges: 4.2 points more.
That run preceded the rule on changes that upstream has had. With it, seeds 6 to 95 had 113 conflicts in 514 imports against git's 96, and lost nothing.
Seed 8 failed with [a remedy that conflicted](bugs/resumed-import-conflicted-on-a-saved-file.md). The model imitates a restore by changing an export's history hash.

With the conflicts for [collected gaps](bugs/collected-patch-undid-a-revert.md), seeds 6 to 105 had 136 conflicts in 549 imports against git's 108: 5.1 points more.
Five of those seeds ended early because the test's binary was deleted, and passed in a second run.

Dry runs on 4 shared cores, two or three of each:

| Import | Before | After |
| --- | --- | --- |
| 100 changed files of 2 million | not run | 0.6 to 0.8 s, 50 MiB |
| The same, with a million versions of one file | not run | 0.9 to 1.1 s, 80 MiB |
| One file of 15 KB with 20,000 versions | 0.16 s in the prototype's run | 1.5 to 1.8 s, 112 MiB |
| 10,000 changed files | 0.8 to 1.2 s | 4.8 s |
| 3,000 files that both sides changed, agents in one change | 3.0 to 3.2 s | 6.8 to 8.9 s |

Each changed file costs a request for its history. The last case first took 11 s and grew with the square of the change, which each file read again; large changes are now cached.
The prototype's code was 279 lines shorter than before. This is about 1,170 lines longer (610 in internal/tools/git, and 560 in `filehistory`), with the ownership of paths and the export's fixes: samples, parents, earlier names and bounds are what the prototype lacked.

## The cost of many changed files

The requests for histories were blamed for the 4.8 s above, and that guess was wrong: one scan of the newest changes in their place gained under a tenth.
A trace showed hundreds of runs of `git ls-tree`, one for each 128 paths of each tree. A lookup of many paths now lists their directories, and a file that neither side can have undone is not read.

Dry runs of 10,000 changed files in 100 directories, three of each in turn, on two cores that other tests were using:

| Importer | Time | Its processor time |
| --- | --- | --- |
| Before | 11.6 to 13.3 s | 5.5 to 6.0 s |
| Directories, and no reads of plain files | 5.3 to 6.9 s | 2.4 to 2.6 s |
| The same, with the scan | 3.3 to 4.1 s | 1.8 to 1.9 s |

The scan reads at most 16 operations for each changed file. Older history still costs a request for each file.

## What stays open

A revert can still be undone by a patch whose change `gc` has removed [without a trace](bugs/collected-patch-undid-a-revert.md), or [after upstream has taken an export](bugs/collected-gap-conflicted-in-the-nightly-cycle.md).
