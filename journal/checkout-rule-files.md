# Ignore and attribute files that other agents change

## Problem

`save` publishes every untracked file that is not ignored, into a permanent history. When another agent moved `web/.gitignore`, the next `sync` and `save` published `web/.env`.
The test has eleven ways to get there, and 1a5332c fails all of them. Three change no ignore file: a submodule is removed, a nested repository gets its first stored file,
or an empty file is stored at the ignored path and merges cleanly with the local one.

## Options

| Option | Verdict |
| --- | --- |
| Require an `add` for new files | Safe, but agents would omit files, and it breaks every script. Not built. |
| Keep every former pattern in force | A pattern that was removed on purpose would hide new source files for ever. Not built. |
| List the ignored files before the sync | Misses a file that is created during the sync, and also defeats the user's own later edit of the rules. Not built. |
| **Commit the former rules, and compare both sets of rules at the end of the sync** | Kept. Only a sync that changes an ignore file pays, by listing that directory's tree. |

The topmost untracked path is recorded, so `node_modules` is one entry. An entry outlives its file, or moving `.env` away and back would publish it.
Naming the file in `save` was the first idea for releasing it, but `save *` names files too. So there is `--include`.

A stored file whose path has an ignored local file is left unwritten. A conflict would be weaker: removing the markers would resolve it and publish the file.

## Merge attributes

The same record of former rules makes `.gitattributes` independent of the order in which a sync writes files. Git merges with the local attributes. A sync also obeys the incoming ones and takes the stricter driver,
because the agent that marks a file as binary often changes it in the same save. Git merges by lines when a named driver is not configured; here that is a conflict, since the name says that lines are wrong for this file.
The parser agrees with `git check-attr` on 300 random trees of three attribute files.

## The resulting rules

Other agents change the ignore rules, which must not publish your `.env`. So a file or directory that was ignored is *withheld* when a `sync` or a `restore` exposes it.
So are your files in a removed submodule, and in a nested repository that gets a stored file. Your own edit of a `.gitignore` takes effect at once.

A path stays withheld, also when it or a directory above it is renamed, until you ignore it again or run `save --include PATH`.

`save` refuses a new file that has a withheld file's name, inode or exact content, and prints the commands that include it and exclude it.
A withheld directory's name counts too, if the rule ignored it at any depth. Content that a tracked file has is exempt.

Nothing else is recognized. An edited copy with another name, or withheld text in a tracked file, is an ordinary edit: check `cutlog changes` first.

`.gitattributes` files are read as in git, at every level, with the macros of the root's file. A sparse checkout also obeys those above its prefixes.
If a sync changes a file's attributes, the stricter of the old and the new ones applies.

| Attribute | When both sides changed the content |
| --- | --- |
| none, `merge`, `merge=text` | Text is merged by lines. |
| `merge=union` | The same, but a conflict keeps the lines that either side added, without markers. Unlike in git, a line that one side removed stays removed. |
| `binary`, `-merge`, `merge=binary` | A conflict; your file is kept. |
| `merge=` any other driver | The same, because git's configuration is not read and no driver is run. |
