# `save` published half of an edited move

**Found by** a developer (a model); it was a known issue.

**Symptom.** A tracked file was edited, and moved over a withheld file of another name or to a name that an arriving rule ignored. `save` published only the deletion, and exited with 0.

**Cause.** A target was recognized only by the name or the hash of the deleted file.

**Fix.** The state records whether a tracked file was missing when a file became ignored, or when a withheld one lost most of its lines. Such a file refuses a deletion if it has the deleted file's inode and was born before that was recorded.
It also does if it shares half of the sampled lines of the stored version, including one that no tracked or added file has. The refusal prints the commands that include or exclude it.

**Rejected.** The inode alone: editors replace it, and records on tmpfs have none. Similarity alone: it refuses the deletion of a source beside its build output, or of a template beside an edited `.env`.

**Cost.** While such a file exists, `save` reads the deleted versions from the store. A deletion is refused if it came before the rule, and the newly ignored file is a near copy of the deleted one.

**Tests.** `test/campaign/withheld_moves_test.go`. [A move that keeps neither inode nor lines](bug-save-misses-edited-moves-and-copies.md) is open.
