# `save` published half of an edited move

**Found by** a developer (a model); it was a known issue.

**Symptom.** A tracked file was edited, and moved over a withheld file of another name or to a name that an arriving rule ignored. `save` published only the deletion, and exited with 0.

**Cause.** A target was recognized only by the name or the hash of the deleted file.

**Fix.** Such a file refuses a deletion if it has the deleted file's inode and was born before that was recorded. The refusal prints the commands that include or exclude it.

**Failed attempt.** Also refusing a file that shared half of the sampled lines of the deleted one was undone. Build output resembles its source, so plain deletions were refused.
Requiring that any tracked file was missing when the rule arrived did not prevent that, and requiring it of the deleted file would still refuse a deletion that precedes the rule.
The comparison was also quadratic for files with one license header: 24 s instead of 0.5 s for 4,000 deletions.

**Cost.** A save with deletions looks up each tracked file while a newly ignored file exists.

**Tests.** `test/campaign/withheld_moves_test.go`. [A move without a recorded inode](save-misses-edited-moves-and-copies.md) is open.
