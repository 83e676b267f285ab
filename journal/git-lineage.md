# Git lineage

## Problem

The only record of an import was an ordinary tag, `git-COMMIT`. Tests reproduced five wrong results, all with exit code 0:

- A writer moved the tag, and the export lacked files. Verification passed, because it trusted the tag's position.
- A second import of the commit moved the tag, and positions between the two lost their parent.
- An export to an old branch ignored a later import, so it carried upstream's changes, and a merge undid upstream's revert.
- An import without `--replace` kept a file that upstream had deleted, and the export added it again.
- `--replace` discarded work that was never exported.

## Where the record lives

| Option | Verdict |
| --- | --- |
| A marker change in the history | Immutable, but any agent can write the same message, each import takes another position, finding it needs a scan, and retention would collect it. |
| A file in the tree | Any writer can change it, and the tree no longer equals the commit's. |
| Tags that only an admin may set | Importing with a writer token is documented, and a cluster without credentials has no roles. |
| A new sequencer table | Right, but a new format and a migration, for what a tag's name can hold. |
| **Write-once tags with reserved names** | Chosen. Released tags are valid records as they are, and retention keeps tagged trees. |

A writer can still add a record, by importing. So the export trusts none: it hashes the commit's whole tree, and compares the digest with the store's. That also finds a tag
that was moved before the upgrade. Comparing only paths, modes and sizes would miss an edit of equal size. On Go's source tree (11,477 files, 128 MB, on an overloaded machine)
the first export took 384, 609 and 376 ms, and 90, 102 and 104 ms with the digest cached in the git directory.

A killed import leaves upstream's files with no record, so an import records its start too. Searching the history for import messages instead would cost a night's changes on
each export. The search remains for stores with no record, and, through the agent index, for the default import agents. It misses one case: an earlier release imported twice
under another agent name, and the second tag was deleted. `--parent` is the remedy for any refusal, since no record can be repaired.

A three-way import can add a state to the tag name. An export of a part of the tree must not use today's trailers, which mean that the whole position is in git.

## An old branch after a new import

Always writing a merge of the tip and the imported commit looks natural, and is wrong if the import replaced the branch's unmerged changes: the merge drops them, and git
shows no diff for it. Always refusing breaks squash merges. The export therefore compares the branch's changed paths before and after the import. The imported commit is the
first parent, so that the commit's diff is the agents' work. `TestMergedExportsEqualMergedGitBranches` compares the result with a plain git branch.

## Checking before saving

The import used to fail at the first differing file, after other jobs had saved. It now compares first, which reads the source twice if the store is not empty: a repeated
`--replace` of the tree above took 725, 687 and 772 ms, and 406, 389 and 511 ms with `--force`, which skips the comparison.

Exports are found by their trailers in the source repository. Recording them in the cluster would make `export` need a writer token.

Honouring only the directory's own `.gitignore` files would still leak: `import repository/web` takes a `.env` that the top directory ignores. Inside a working tree the import
asks `git ls-files` for the included files, so that anything git does not list stays out.

## The resulting rules of an export

| The branch | Parents of the first new commit |
| --- | --- |
| is new | the imported commit |
| started on the imported commit | the branch's tip |
| was merged before that import | the imported commit; the branch fast-forwards |
| was not merged, or was squashed or rebased | the imported commit, then the tip |
| has a change that an import with `--replace` removed, even one that undoes an earlier one, and is not merged | none: export to another branch |

Positions that leave the tree as it is get no commit.
Each commit has the trailers `Cutlog-Position` and `Cutlog-History-Hash`, the identity `cutlog <cutlog@localhost>` and the time of the change at its position, so the same
exports give the same commit ids on any machine.

Before the branch moves, the new trees are read back from git and compared with the store's tree digests. The first export from an imported commit reads that commit's whole tree,
and caches its digest in the git directory. The objects and the branch are flushed to disk. No working file is touched, and no other ref, except that a reader's export adds one below `refs/cutlog/exports/`. The export fails, and leaves the branch as it is, if:

- the branch has a commit that is not an import or an export of this cluster (an amended or rebased export counts as foreign);
- the branch is checked out (even before its first commit), is being rebased or bisected, is a symbolic ref, or is already past the position;
- the position holds part of an import;
- the repository lacks the imported commit, or the lineage contradicts that commit;
- the commit would lack a file because its version does not decode.

No commit holds part of an import, so `--per-tag` and `--every` skip such positions. An unfinished import stops counting once each path that it changed is reverted, deleted, or saved by a complete import, and after any complete import with `--replace` whose source is not sparse.
