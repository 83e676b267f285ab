# Import is a three-way merge

## The problem

The import compared the source with the store, and decided from the history which stored files it might overwrite. Each gap got another heuristic: dropped reverts, canceled edits, foreign deletions, reuse records, rollback.
Nine known issues remained, and eight of them undid a revert or kept a deleted file without a warning. On a real repository, upstream's commits could not be imported while agents ran, in 3 of 3 tries: any file that differed needed `--replace`, which needed an export of a store that kept changing.

## What git sees

| Option | Result |
| --- | --- |
| Write all of the store's changes as a commit. | Not built. At 5,000 saves a second, agents change most of the tree within minutes, so the cost would follow the agents and not upstream. An export of 190,000 changed files took 67 s under that load. |
| Trees of only the changed paths | Not built: in an earlier experiment they gave false conflicts, because a directory that looks empty looks renamed. |
| **The merge base, with the stored state laid over the paths that can matter** | Chosen. Those are the paths that upstream changed, what collides with its new files, and what is in a directory that it removed. Only if the store lacks one of them are the agents' creations listed, as targets of a rename. |

The merges run in a temporary repository with alternates, so no driver of the user's runs and no object is left behind. git 2.39 has neither `--merge-base` nor `-X`, so three synthetic commits carry each merge, and `git merge-file` picks a side by hunks.

## The merge base

The base is computed explicitly, from the imports and the merged exports. Where two of them conflict, the newer one wins. With git's own virtual base, the conflict markers would make a conflict that the user had just resolved in git come back in the import.

A squash needs more. The model (`TestImportMergesAsUpstreamAndAgentsWrote`) ran these variants on seeds 0 to 23. A failed seed stops, so the variants ran different numbers of imports.

| Rules | Failed seeds | Imports refused |
| --- | --- | --- |
| Merged exports as bases, and nothing else | 7 | 22 of 101 |
| Only the check that `merge(export, store, result)` equals the result | 2, of which one lost a change of upstream | 30 of 133 |
| The check, and exported versions that upstream has had as bases, without exports from before the last import | 5 | 23 of 111 |
| Both, with the older exports | 2 | 26 of 133 |
| The same, with enclosed exports (below), on seeds 0 to 39 | 0 | 44 of 232 |

Of the two failures in the fourth row, one was the model's: it did not count a change that upstream applied for a second time as upstream's own. It may be among the failures of the rows above it too.
The model has nine files, and a third of its edits is next to the previous one, so most of its refusals are conflicts that git reports as well. Where exports are only merged, it requires the tree that `git merge` gives.

- **The check alone is not enough.** After a squash, upstream's revert of it is no net change, so the store kept what upstream had removed. And each later edit of a squashed line, by either side, conflicted.
  So if a commit of upstream has an export's changes to a file, that version becomes the file's base. This is a test of content, not a guess from a message: merging the export into that commit must change nothing. Trailers only help to find old exports.
  The price: if upstream writes exactly an export's change by itself, after agents have reverted it, the revert wins, as it would after a merge.
- **A deletion never counts by equality alone,** because it may be half of a rename. It counts only if the merge changes none of upstream's new paths.
- **An older export is moved across each later import,** and the import's version wins each conflict. What is left is exactly the hunks that no import has settled, without any record of settlement.
  Moving it to the newest import in one step would be cheaper, but a change that upstream squashed, reverted and applied again would look like a late squash, and be lost. The cost grows with the exports that are considered, hence the limit of 32.
- **Enclosed exports.** The first version skipped every export that the source descends from. The model found the gap: squash an export, revert it, export to the same branch, and merge that branch. The net change is empty, so git keeps the squashed lines.
  An export that was merged only as the parent of another is now checked too. It never becomes a base, because upstream may have reverted the revert on purpose.

## Choosing a side

The first version let git move new files with a renamed directory whenever a side was chosen. If the same file was also renamed on both sides, git then named only the moved path, and `--on-conflict store` deleted the store's file. The model found it.
Git now always reports the move as a conflict, so both paths are known.

## Saving

A merge of up to 4,096 files is one change. If it loses, only its files are merged again, with the previous result as the other side. A larger or interrupted import is planned again from the position of its start record, without the paths that it has written.
That made the rollback unnecessary. The start record names the chosen side, since a rerun otherwise met the conflicts that the first run had resolved.

## The next export

While agents save, every import is mixed, and an export after a mixed import wrote and verified the whole tree: 102 s for 2,000,000 files. It now starts from the tree of the last exact import, if the repository has it.
The first version then also sent `deleteall` when it skipped an unfinished import, at which `git fast-import` 2.39 crashes. Three of 32 further seeds of the model found that.

## Numbers

`scripts/bench-import-merge.sh`, on 4 cores of a shared machine that ran the cluster, the load and the import. These are single runs, and indicative.

| Step | 2,000,000 files, 5,000 saves/s | 200,000 files, 2,000 saves/s |
| --- | --- | --- |
| Import of 100 changed files | 0.34, 0.37, 0.58 s; 69 MB | 0.22, 0.23, 0.26 s |
| The same, and a deletion of a file that agents deleted too, which lists their changes | 3.5 s, after 190,000 saves | 0.41 s, after 30,000 |
| Import of a squash of all those saves | stopped after 20 s, for lack of disk space | 4.0 s |

A file that agents save 10 times a second was imported in 0.3 s, and at 50 a second in 1.8 s. At 200 a second the import had not won after 15 s: each attempt starts about a dozen git processes.
After four lost attempts, the change is now rebased in memory.

## Size

The guess was that the package would lose over 1,000 lines. It grew from 5,800 to about 7,300, in eight packages. The heuristics that went had about 1,500 lines, but the merge needs 1,800,
and directories and `--replace` still need the history of each path to protect the agents' work.

## A squash that renames an exported file

Upstream renamed a directory, and a squash put an export's new file into it. Agents then reverted the file, and the import restored it under the new name, with exit code 0.
No commit of upstream had the exported path, so the merge never selected it. If upstream adds a file, the paths that agents have deleted since an unmerged export are now selected too, and git reports the rename of a deleted file.
That costs one listing of the differences since the oldest such export, which was not measured on a large store. No cheaper record names those paths.

Seed 110 of the model lost a deletion of upstream's. Agents had reverted a squashed rename, so the store's differences since the last exact import did not show the old path, and the rename back to it was not found.
The search for renames now also takes the paths that upstream has created or deleted since that import.

## Three ways to restore reverted lines

**`merge=union`.** Git's driver keeps both sides of a conflicting hunk whole, so a line that one side removed returns if the other side added a neighbour. Making such a hunk a conflict would refuse what union files exist to avoid.
The facts decide it: the lines that either side removed are dropped from all three texts, and git unites the insertions. `sync` and rebases had the same fault, and share the function.
The merges that test an export ignored the attribute. A squash beside upstream's own appended line then did not count as taken, and two appended lines were a conflict that neither side resolved.
They now apply `merge=union`, and no other attribute: `-merge` would make them conflict where the lines decide.

**A rename onto the other side's new path.** Git reports an add/add conflict in the new path alone, so the side that lost the path also lost the old file. The old path is now a part of the conflict.

**Exports of the released binary.** They have no record, and the store does not know the position of its upgrade.

| Option | Verdict |
| --- | --- |
| Treat each old position as an export | Not built: one merge by git for each change of a night. |
| Check every version, in every import | Not built: a patch would stop being upstream's own, and it needs history that `gc` removes. |
| **Check every version in memory, in the first import after the upgrade** | Chosen. It only refuses. The settlement record shows that this import has happened. |

A squash after that first import still undid a revert. That import now records the exports on the clone's branches, and the next 32 read the old history of each path that they change.
Comparing whole versions, as the first import does, would refuse whenever upstream removes a line that it added since, so these compare single edits.
One case has no facts left: an export of the released binary that the first import's clone lacked, squashed after `gc` or together with a rename.
The squash is then an ordinary commit of upstream's: no trailer, record or tree tells it from upstream's own work. These options were considered, and none was built:

| Option | Why not |
| --- | --- |
| Refuse the first import unless its clone has every export | The released binary recorded nothing, so the import cannot know that one is missing. It would refuse every upgraded store, and the only way forward would be a flag that everyone passes. |
| Once `gc` has removed the old history, make each file with a later version a conflict | That includes each new file and each file that an import wrote, for 32 imports. `--on-conflict source` would become routine, and it also discards agents' edits in real conflicts. |
| Let the old history hold `gc` back for 32 imports | It overrides the retention, and fills the disks, of every upgraded store for a month. It does not cover renames. |
| Record the tree before each revert as an export | A recorded export can become a merge base. A guessed one would give wrong merges to users who never exported. |

So the remedy stays an upgrade step: run the first import from a clone that has the branches of all open exports.

## Upstream's revert of a squash

Seeds 189 and 197 of the model each lost such a revert, with exit code 0. Both had `merge=union`, but the causes were two, and neither needs it.

**An export of another prefix (189).** Outside its prefix, its tree has the initial merge base. That looked like agents' revert of an earlier export, and upstream's revert like a squash of it, so the base moved back.
Such an export now has the current base outside its prefix. Paths that upstream has renamed since count by their name at the export.

**Exports out of order (197).** For each file, an export is matched only with the commits from the previous match on, and against the previous match's version.
An older export matched upstream's revert by content, which hid the squash of a newer one before it. A squash that keeps a line which agents had reverted was missed too.

| Option | Verdict |
| --- | --- |
| Drop the order | Not built: an export that reverts another would match any commit before the squash. |
| Let the newest export with a match be the base | Not built: a late squash of an older export would restore reverted lines. |
| **Add its changes to the base if a commit had them and the source does not, and check the result against the previous base too** | Chosen. It gives a conflict, and either side can be chosen. |

Content cannot decide these cases. Agents export an edit, its revert and the edit again, and upstream has the edit and then its revert: it took the first two exports, or took the third and rejected it.
The first reading used to win silently. The added merges run only for a file that an export has advanced and that upstream wrote at least twice.
Seeds 184 to 223 then passed, with 52 of 258 imports refused. The default seeds refuse 9 of 31, as before.

## Collected exports

`gc` keeps no export's tree, but its commit has the same files, so an import now prefers the commit. The hard case is a squash whose branch is gone, imported from a fresh clone.

| Option | Verdict |
| --- | --- |
| Ignore such an export | A late squash would undo a revert silently. |
| Refuse while one exists | Every squashed export becomes one, so the nightly cycle would stop for good. |
| **Record the position through which upstream has taken the exports** | Chosen. Exports are cumulative, so one number serves. For the others, only a file whose version is older than the export may change. |

That left a wrong answer: "settled" does not mean "taken whole". Upstream squashed a later export, `gc` ran, and a late squash of the earlier one undid a revert.

| Option | Verdict |
| --- | --- |
| Settle only an export of which nothing remains | An abandoned export never settles, so every night after `gc` conflicts. |
| Record the paths that remain of it | A tag's name cannot hold them, and `gc` removes a change that lists them. Those files would also conflict whole, every night. |
| **`gc` keeps the trees of the newest 32 exports** | Chosen. An import considers only that many older exports anyway, so `gc` no longer changes its result. The settlement record now matters only beyond them. The cost is at most 32 trees, and was not measured. |

An export with a reader's token has no record in the store, so a ref keeps its commit instead.

An interrupted import whose start was collected made each remaining file a conflict, and `--on-conflict source` then undid agents' deletions. No collection passes that start now, and the special merge is deleted.
A retention therefore stops until the next import. An import of a directory holds nothing back, because its directory may be gone for good.

Every import and revert after a `gc` first failed with `sequence_expired`, because both wait for the outcome of their agent's last change.

## A large squash

The import of a squash of 120,000 saves into 500,000 files spent half of its time in three runs of `git fast-import`, each of which wrote every changed path into a tree.
Two of them rebuilt the export's own tree. The import now starts from whichever tree needs fewer edits, and leaves out the stored files that the base has.
On 3 cores of a shared machine, alternately, a dry run took 20.6 and 19.7 s before, and 13.6 and 12.1 s after, with the same changes. It was not measured on 2,000,000 files.
What remains is eight comparisons or listings of the whole tree at 0.7 s each, and reading the 120,000 stored files.

## Limits of the merge

The merge runs in a temporary repository under `TMPDIR`; the next import deletes that of a killed one. It honours the `merge` attribute of the stored `.gitattributes` files, such as `-merge` and `merge=union`, but reads none of your git configuration, so it runs no custom merge driver.
`merge=union` keeps the lines that either side added. Unlike in git, a line that one side removed stays removed.
It adds no commit to your repository. A partial clone fetches the blobs that it lacks, in batches.
A stored version that does not decode conflicts with any change of upstream to that file. `--replace` repairs it.

A merge reads only the files that upstream has changed. If agents have deleted or renamed one of those, it also lists the agents' changes, and reads the files that they have created, to find the new name.
If upstream has added a file, it lists the agents' changes since the unmerged exports, because a squash may have renamed a file that they have since deleted.
A change that keeps losing to agents' saves is rebased in memory. The import gives up after a minute of that, or after 500 merges by git.
If one side renames a file onto a path that the other created, or below its new file, both paths conflict, and the winner keeps its state of both.

Earlier releases did not record their exports. The first import after the upgrade therefore reads the history since the last one, and takes every version for an exported one.
If the merge would restore a hunk that agents have changed since, that is a conflict of the whole file. That import also records the exports that it finds on branches.
The next 32 imports have the same conflict if they would repeat an edit from that history which the store lacks, until `gc` removes it.

Rule 2 also applies if upstream's commits fit several exports of a file, and the source has undone a change of the later one.
An export from before the last import counts only in the hunks that upstream has not changed in an earlier import, and only the newest 32 such exports count.
Work that reached upstream without an export, as through a patch, is upstream's own.
`gc` keeps the trees of the newest 32 exports.
Exports from before a `--replace` do not count as merge bases, so merging one later brings its work back.

## The rules after a collection

`gc` keeps the newest import of each repository, the newest 32 exported positions, and the history since the start of an unfinished import of a commit. An import takes the files of an older, collected export from its commit, which need not be on a branch.

| After `gc` | Result |
| --- | --- |
| The clone lacks the commit of a collected export. | Each file that the import would change is a conflict, unless the store has had its version since that export. Fetch the commit, or choose a side, which wins the whole file. |
| The same, but the export is settled. | It is ignored. An export is settled once an import has seen upstream take it or a later one, or a side was chosen for it. If upstream takes more of it afterwards, that is upstream's own work. |
| A collected export was made with a reader's token. | It is no merge base, so more conflicts may arise, and its branch cannot be continued. |
| `import --replace`, or the import of a directory | A collected version counts as an agent's work, and so does an absent file that an agent may have deleted. |
| `export --at` a collected position | It fails, and names the next tree that remains. |
| `export --every` or `--per-tag` | Collected positions get no commit. That of a tagged tree gets the time of the oldest retained change. |
| The last export of the branch was collected. | The branch continues, with a commit even if its tree stays the same. |

Once the last exact import is collected, an export writes the whole tree, and an import that searches for a rename lists it.

An export omits a redacted version with a warning: the commit has that path as its parent has it, or lacks it. `redact` does not change commits that exist.
