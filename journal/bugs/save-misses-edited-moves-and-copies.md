# `save` misses edited moves into omitted paths, and some copies out of them (open)

**Found by** a developer (a model), as the cases that [the rule for withheld files](save-guessed-about-withheld-copies.md) does not recognize. `save` exits with 0 in each.
Every release has promised only that a withheld *path* stays out. With the former rule still in force, `save` and git publish the same as below.

**An edited move that keeps no name and no recorded inode.** Only the deletion is published, with the usual warning about the target.
An editor may replace the inode. A record has none on tmpfs, or until a scan has seen the unedited file after a save or a checkout.
`sed s/80/81/ source >new; mv new source; mv source .env` leaves the same files as `sed s/80/81/ source >new; rm source; mv new .env`, a plain deletion beside an edit of `.env`. No check can refuse only the first.
The same holds if the withheld file was already a near copy of the source, and the inode is not kept: that is an edit of `.env` beside the deletion of its template. [Comparing lines](save-published-half-of-an-edited-move.md) refused plain deletions.

**Some withheld lines in a new file with another name and mostly new lines.** They are published. The only fact is a shared line that no tracked file has.
A password and `import os` in a withheld `vendor/` are both such lines, and nothing records which is secret. A refusal for one shared line would therefore refuse most new source files beside a withheld directory.

**A withheld file copied over a tracked file.** Its content is published. The copy can be detected by its hash, but the intent cannot: `cp .env config` and `cp dist/app.js docs/app.js` leave the same state.
The second works in every release, so a refusal was not added.

**Tests**, as expected failures: `TestKnownIssueSavePublishesHalfOfAnEditedMove`, `TestKnownIssueSavePublishesUnrecognizedWithheldContent`.
