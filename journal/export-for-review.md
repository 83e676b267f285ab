# Export for review

An export lost every agent's name and message, so `git blame` named nobody, and a team could not get only its own directory.

## A commit for each change

`--every 1` makes such commits already, but asks the store for a diff and starts git for a verification at each position. `--per-change` instead streams the history in pages of 8,192 edits into one `git fast-import`,
and verifies the last tree of each range. A wrong file in a commit between them would be noticed only if no later change replaced it.

An import then finds thousands of exported commits, of which it considered the newest 32. A cherry-pick of an early one, which an agent had since reverted, would have come back without a conflict.
Now each commit names its parent's position. Of the commits that upstream has rewritten, the import takes the last of each consecutive run, without a limit since the last import; the others of the branch do not count.

| Changes | Commits/s, on two shared cores that also ran the cluster; single runs |
| --- | --- |
| one file of 2 KiB, in directories of 50 | 1,370; 1,670 with zlib at level 1 |
| the campaign's: two files of 55 KiB on average, some in a directory of 250 | 105 |

**The target of 5,000 is missed.** With the campaign's files, git had 82% of the processor time, in one thread: 41% in its own code and 29% in zlib. fast-import compresses each version whole, because it tries only the previous blob as a delta base.
The campaign at 5,000 commits/s is 550 MB/s of content. That needs a pack writer of our own, which compresses in parallel and turns the store's deltas into git's; it was not built. Level 1 was not kept, as its gain was within the noise.

## One directory

The commit is the imported one with the store's state below the prefix. The export's checks stay as they are, because every tree digest then covers only that directory.

The import had four places that took an export for the whole tree of its position:

| Assumption | What a prefix would have broken |
| --- | --- |
| One position has one export. | After `gc`, only one team's squash was known. |
| The commit's files are the exported ones. | Another team's merged work looked reverted. |
| A later export settles the earlier ones. | One team's merge settled another's squash. |
| The store's renames before a merged export are in the merge base. | A rename outside the prefix was missed, so upstream's edit conflicted. |

I found the first three by reading. The import's model found the fourth, in one of 24 seeds with both options.
Seed 79 found a fifth. A move out of the prefix is exported as a deletion, so upstream's own deletion of that file passed for a squash, and the moved file stayed without a conflict.
Such a deletion now counts as taken only in a commit that has all of the export's changes.
