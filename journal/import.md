# Import and export

## Resuming

A progress file would have to agree with the log after every crash. The store already knows what it holds, so a rerun opens the import's agents (which fences the old run), waits for their last outcomes, and skips files with equal hashes. The price is that it reads the source again.

## Memory

The first version peaked at 628 MB for 458 MB of content and 826 MB for 1,374 MB, although at most 8 MiB was in flight. A GC trace showed the live heap rising to 370 MB and staying there: the client kept every saved file as a delta base, even with its cache disabled.
Without that, the peaks are 189 and 202 MB, and the larger import went from 7.4 to 5.6 s (one run each). The smaller then took 2.1 s.

## Other agents' latency

I expected small changes (256 files or 1 MiB, one in flight for each of 8 jobs; other sizes were not tried) to be enough. They were not. Backoff on `overloaded` does not help either, because latency rises long before saves are refused.
Save-to-outcome p99 of 2,000 saves/s beside an import of 300,000 empty files, on a loaded machine:

| Design | Alone, ms | During the import, ms | Import, s |
| --- | --- | --- | --- |
| 8 jobs | 11.8, 13.2, 7.5 | 34.3, 22.5, 23.6 | 3.3, 2.4, 2.6 |
| 8 jobs, paced | 19.2, 13.8, 12.4 | 13.4, 13.6, 23.0 | 7.7, 6.8, 8.3 |

Fewer jobs by default would slow the usual case, an import into an idle cluster. Positions are dense, so the import can see from its own receipts that others are saving. While they are, each job rests for seven times its last save's latency.
The machine's load was higher during the paced runs. The median rose by 31 to 70% without pacing, and by 5 to 35% with it.
One change at a time, and smaller changes, gained nothing clear; [isolation.md](isolation.md#an-import) has those runs.

## Verifying an export

Hashing the whole git tree would make every export cost as much as the first. The tree digest is a sum over files, so the export adds and subtracts the terms of what `git diff-tree` reports, starting from the imported commit. The check shares nothing with the differences that built the commit.
An export of 100 changed files takes 157 to 290 ms in a tree of 50,000. The starting point is valid only if the store held exactly the commit, so an import into a store with other files gets the tag suffix `-mixed`, and its exports are verified from the empty tree.

## Batches, pacing and modes

An import that is too large for one change saves changes of up to 256 files or 1 MiB, deletions first. A terminal shows a progress bar.
While other agents save, it slows to about the speed of one job, and it backs off when the cluster is overloaded.
An import without `--replace` also finishes an interrupted one of the same commit that had it. If agents have undone every change of an interrupted import, the next one starts afresh.

`import` fails once the cluster has had no leader, no resolver, or a shard or group of indexers that cannot serve, for `--timeout`. A slow transfer has no limit.

Git LFS files stay pointers. A file with an obsolete mode, such as 100664, is stored with the usual one, and exported with its own unless it was edited.
The store cannot hold an empty directory or a malformed mode, such as 040000, so an export lacks it and has another tree ID. The import warns, and names that ID.

## The result as JSON

| Field of `--json` | Meaning |
| --- | --- |
| `commit`, `position`, `tag` | The imported commit, and where the import is complete. |
| `files`, `bytes` | What a merge writes. For a first import, a directory or `--replace`, the whole source. |
| `saved`, `deleted` | The numbers of puts and deletions. |
| `exact` | The tree at `position` is known to be the source's. |
| `changes` | For `--dry-run`, each `path`, and whether it is `deleted`. |
| `renames` | The `old_path` and `new_path` of each rename that carried an agent's edit. |
| `resolved_conflicts` | The `path`, `reason` and `winner` of each conflict that `--on-conflict` decided. |
| `removed_edits` | The `path` and `position` of each edit that `--replace` removed. |
| `conflicts`, `unfinished` | The only fields with exit code 3: each `path` and `reason`, and whether a part of the import is stored. A conflict that `git merge` would not report has an `export_position`. |

## Which files of a directory count

`.git` and `.cutlog` are left out. So are ignored files, which a warning names; `--gitignore=false` includes them. If every file is ignored, the import fails.
If a file, a directory, a file of rules or the git directory cannot be read, nothing is saved.

| The directory is | The import takes |
| --- | --- |
| in a git working tree | what `git add .` would. Tracked files count, and so do the rules of parent directories, `.git/info/exclude` and `core.excludesFile`. A tracked submodule becomes its entry. Files outside a sparse working tree stay as they are stored, unless a file has replaced their directory. |
| in a checkout | its tracked files and submodules, and the other files that it does not ignore or withhold. A submodule of another cluster's checkout is left out. Files outside its prefixes stay as they are stored. |
| elsewhere | what its own `.gitignore` files allow. |

An edited file that is marked `--skip-worktree` or `--assume-unchanged` has the version of git's index, with a warning, unless you pass `--gitignore=false`.
The import runs no clean filter. So a marked file that has one counts as edited once its modification time changes, and is stored in git's filtered form. CRLF and Git LFS files are exempt.

## A directory into a store that has files

| The stored file | Without `--replace` | With `--replace` |
| --- | --- | --- |
| differs from the source's | error | overwritten |
| is a file where the source has a directory, or the reverse | error | deleted |
| is absent from the source | stays | deleted |

Without `--force`, the import changes a path only if an import wrote its stored state, which may be a deletion, or if the agents' edits since then cancel out.
That import must be of a commit, of this directory, unfinished, or the same agent's import of another directory. A file that an import merged with agents' edits counts as theirs.

After an interruption, run the same command again. It skips the files that are stored and decode. Edits that agents have since made to finished files stay, unless they undo the import's change.
If an agent writes a path that the running import has yet to write, the import fails and stays unfinished. Copy that work into the directory, and repeat the import with `--replace --force`.
