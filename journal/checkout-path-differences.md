# Checkouts save the path differences

**Problem.** A save publishes the difference between a directory and its bases, but leaves some paths out. If a file moves to such a path, the save publishes only the deletion.
Up to commit ce48c43, five detectors looked for the other half: by name, content, inode and birth time, in withheld, ignored and nested directories, outside the prefixes, and among preserved files.
A sixth compared samples of 16 lines to find edited copies of withheld files. Each fix left a smaller gap, and 8 of the README's known issues were such gaps.
An inode is not recorded on tmpfs or right after a save, and an edited copy has neither the inode nor the content. No detector can close that.

## Deletions

| Option | Result |
| --- | --- |
| More detectors | Not built. The 6 cases of `SaveDeletesAFileThatMovedToAnOmittedPath` would each need one. |
| Every deletion needs consent | Not built. Every rename would need a flag, so agents would always pass it. |
| Consent only if the save can miss a path | Chosen. It needs no fact about the file. |

The third option catches all 6 cases, both of `SavePublishesHalfOfAnEditedMove`, and the submodule without an inode.

- The current rules are not enough for "matches an ignore rule". In `mv old new`, with `old/.gitignore`, the rule moves away with its files. So the stored content of an edited rule file counts too.
- An unselected edit is no omission. `save PATH` is a request for a part, and it scans only that part.
- `save .` must not count as naming a deletion, and neither must `save old new` after a move. A save of absent paths alone does.

**The cost** is false refusals: while a withheld file or a nested repository exists, every deletion needs the flag, until that path is ignored.
In the model test, where a fifth of the files match a rule that another agent toggles and nobody cleans up, 664 of 2,220 saves were refused (120 seeds). A checkout without such paths has none.

## Withheld files

The samples go, and with them the search of all tracked files for published lines. Path and inode withhold a file. A name or exact content only refuses the save, because silently omitting an unrelated `config.json` would break a build.

- I wanted to stop recording possible copies. Then `cp .env copy`, an edit of `.env` and two saves publish the copy, because the first scan replaces the hash.
- A file's name now always counts. Before, a rule such as `/api/.env` left `web/.env` to the samples.
- Exact content without a lower bound refused a new file that held `1`, like a withheld one. The bound of 4 bytes is the one that lines had.

## Earlier positions

| Option | Result |
| --- | --- |
| Copy the file to `.cutlog/preserved`, and continue | The former design. The sync back lacked the edit, and a rename could lose its target. |
| Remember the edit, and reapply it | Not built. It needs a second base for each file, and a rule for edits that are made meanwhile. |
| Refuse before any write | Chosen. In the model, 207 of 2,167 such syncs were refused. |

Refusing unsaved deletions too would have removed their deferral. But checkouts of format 3 hold deferred deletions, so the code that applies them has to stay, and a bisection works with it.
Its one bug was a kill between a write and the commit of its batch. The deferral is now committed before any write.

## Renames

The net difference cannot show a rename: a file may be edited before or after it, and equal content may come from two unrelated changes. So the sync reads the history of the path, and only of an edited path that the target lacks.
Content that one change deletes or creates twice pairs nothing.

Renaming the local file and its record would be one step, but a base names a version at its own path, and the new path has no version with that content.
So the merged file is created first and the old one deleted afterwards, with the existing intents. A kill can leave both, and never neither.

A new file is not moved with its directory, because git's rule for that is a majority vote. It is a conflict. A bisection to a position before the directory existed looks the same,
so the conflict is recorded without a report, and ends if the directory returns. Without that record, a directory that was moved during the bisection went unnoticed.

## Rebasing

`save --rebase` repeats a sync and a save with nobody reading the output in between. So it stops wherever that sync changes what the save means.
The first version stopped only at conflicts. When a rule arrived that ignored a new file, it published the rest of the change and exited with 0.

It also compared the asserted versions after its sync. The checkout then had the new version, so repeating the command passed the assertion. It now compares them with the head before the sync.

A deletion whose file was renamed out of the prefixes cannot be a conflict, because neither path has a file or a base. Keeping it deferred would warn on every command until the prefix is added, so it is reported once.

## Cost

The rules removed 1,579 lines of the package and added 1,426, apart from tests. I expected a far larger net loss. But following renames, the conflicts of new files and the preflight are new behaviour,
with about 500 lines, and the deferred deletions and the records of withheld files had to stay for existing checkouts.

One run of each build, on 30,000 files and four cores of a shared machine, so the figures are only indicative:

| Sync | ce48c43 | With the preflight |
| --- | --- | --- |
| no change | 31, 30, 30 ms | 28, 28, 30 ms |
| 100 files forwards | 127, 104, 176 ms | 92, 90, 87 ms |
| 100 files backwards | 177, 135, 129 ms | 81, 91, 87 ms |
| 15,000 deletions, backwards | 1,985, 2,055 ms | 1,856, 2,068 ms |
| 15,000 new files | 1,296, 1,304 ms | 1,925, 1,761 ms |
| a rename of 3,000 files, with 30 edits | 708 ms, and conflicts | 721 ms |
| the same, with 3,000 edits | | 1,816 ms |

My first search for new files walked every emptied directory. One path of 2,000 components then took over 150 s. It now walks only the outermost ones.

The model test was checked with six mutants: no consent for an omission, none for an ignore rule, no refusal of an earlier position, a dropped deletion, a dropped carried edit, and no withholding. Its four default seeds catch each.

## The resulting rules of a sync

- A sync costs the net difference. Other files keep their mtimes.
- Saved edits are history, so a sync to an earlier position removes them.
- At an earlier position that lacks a file which you deleted, `changes` names the deletion in a warning, and `restore` discards it. A sync that would carry a deletion along a rename is refused there too.
- A deletion of a file that has another version there is a conflict, also after the sync back. An ignored file that equals the stored one there stays untracked.
- An edit does not follow a rename of an empty file or a symlink, a rename to a path outside the prefixes or at which you have a file, or one between `a` and `a/b`. It is then a conflict at its old path. `--json` lists the others in `renamed`.
- A deletion of a file that the store renamed out of the prefixes, or onto a tracked or ignored file, is a conflict at its old path. The deletion follows at the first sync after you add the new path or delete your file there. `restore` and `save --resolved` keep the renamed file.
- A new file's conflict with its removed directory ends when the file leaves its path, or the directory has a tracked file again. A sync to an earlier position does not report it.
- A path also stays unwritten below your file or symlink, also above a prefix. So does a new submodule whose directory has unsaved files.
- Markers that are moved or copied to another file stay a conflict, and so does a conflict in a renamed or ignored directory.
- A file that the store deleted keeps its conflict in another directory, or back at its path, while it has the same name and content. `restore` deletes it only at its original path. A new pattern in `.cutlog/exclude` keeps it unsaved.
- A file that both sides added is executable if either is.
- `sync` and `restore` keep a replaced file's permissions and POSIX ACL, and root gives new files the owner of the checkout. An ACL that names an ID outside the user namespace cannot be copied; the file keeps the permission bits that give nobody new access.

A prefix is a directory or a file. `sync --add PATH` adds one, and `--add .` in the root makes the checkout whole. `sync --remove PATH` drops the prefixes at or below PATH, and deletes their tracked files.
It refuses if they have an unsaved edit, and prints the commands that save or discard it. To keep a part of a prefix, remove the prefix and add the part in one command.
Both flags also sync to the head, or to `--at`, which may be the current position but no other before the latest one.

## The resulting rules of a save

`save` lists its deletions on standard error. It does not detect moves, so a deletion could be half of one.
It saves nothing and exits with 1 if a deleted path:

- is a submodule;
- matches an ignore rule, with or without your edits of the rules; or
- is saved beside an omitted path, a submodule's directory that is not empty, or a file in `.cutlog/preserved`.

If the deletion is intended, add `--allow-deletions`, or name the file as a PATH. A save whose PATHs are all absent needs neither.
To keep a moved file, also `--include` it. `cutlog mv` moves a submodule. Any other move to an ignored path is a deletion.

- A sparse checkout also obeys the stored `.gitignore` files above its prefixes. git's global excludes are not read.
- With PATHs, only those are scanned, and only the omitted paths among them make a deletion need consent. An omitted path that `.cutlog/exclude` matches does not count.
- If a PATH is absent, ignored, withheld, or below a former file whose deletion is not selected, nothing is saved, and the exit code is 1.
- `--include DIRECTORY` saves the withheld files in it, but no ignored ones.
- A deleted withheld file still counts by its name and content, until a rule ignores its path again. Content below 4 bytes identifies nothing. An inode counts only on a file system with birth times.
- An ignore file may be in UTF-16 with a byte order mark, which git does not accept. `.cutlog/exclude` may have 4 MiB.
- `--assert DIRECTORY` asserts its tracked files, and misses a file that another agent adds. An untracked PATH must be absent in the store. With no edit, nothing is checked.
- `--rebase` syncs the whole checkout, but never to a position at which an asserted file has changed. It exits with 3 then, and at the first conflict of a sync.
  It also does so rather than save only a part of the change that lost: if an arriving rule ignores a new file, or a rename moves an edit into or out of the PATHs.
  If it is killed before it reports such a rename, a save of those PATHs exits with 1 until `sync` has printed it.
  Until you include or exclude such a new file, `--rebase` saves nothing and exits with 1.
- The owner's execute bit selects the mode. A symlink is saved as its target text and never followed.
- Change a submodule's commit with `cutlog put PATH --mode submodule --base-version N`.
- A file whose inode, size and timestamps are unchanged is not read, unless it was open or mapped for writing when it was last read. On tmpfs, also below an overlayfs, every file is read.
- Empty directories, sockets, pipes and `.git` are left out.

## After a collection or a redaction

After `gc` or `redact`, every edit stays, and `sync` works from an expired position. It then lists the whole target once.

| What was removed | Result |
| --- | --- |
| the base of an edit, which the store has changed since | `changes --patch` and `restore` fail until a `sync`. That keeps your file, as a conflict. |
| the change that deleted a file which you edited or deleted | It may have been a rename, so it is a conflict. `changes --patch` has no patch for such a deletion. |
| the receipt of an interrupted save | The edits stay unsaved, and `sync` drops those that the store has. A new file that the store lacks is a conflict, because it may have been saved and deleted. |
