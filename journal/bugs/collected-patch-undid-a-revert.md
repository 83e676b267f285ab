# A patch of a collected version undid a revert

It was recorded as a limit when the [import's rule](../import-evidence.md) was built.

**Symptom.** Agents add a line, remove it, and make another edit in that file. `gc` runs. Upstream has taken the first change as a patch. The import restored the line, and exited with 0.

**Cause.** Only a file that agents had left exactly as imported counted as missing evidence. The same held beyond a file's newest 10,000 versions.

**Fix.** `findGap` takes the oldest readable version of a file that the merge changes. If agents saved it, and no import or export shows the position before it, earlier versions are unknown.
The file then conflicts, unless the merge base has that version's content, so that upstream has taken the outcome. It also conflicts if that version equals the imported one, even after later edits, which the old check missed.

**Options.** Conflicts in the 10 seeds from 6 to 42 of the import model that collect, with 54 runs of the command in each row:

| Rule | Conflicts | git's |
| --- | --- | --- |
| Before | 17 | 16 |
| Only versions since the last import | 18 | 16 |
| Any version of the agents, also one that upstream has taken | 20 | 17 |

The second row still loses the revert if any import lies between it and `gc`. The third would make every file that agents ever edited conflict once, which the model's nine files hide.
The fix has the third row's range, with the exception for taken content.

**Cost.** After `gc`, upstream's change of a file with older unmerged edits is a conflict, although the lines are apart. So is one of a file with over 10,000 versions whose edits are unmerged. Import before `gc` to avoid it.

That cost broke the nightly cycle, so the rule was [narrowed for repositories that take exports](collected-gap-conflicted-in-the-nightly-cycle.md).

**What remains.** A collection keeps no trace of a replaced version or a deleted path. So a store in which agents made and undid a change equals one in which they never did, in three cases:

- They created the file and deleted it. Only a conflict for every new file of upstream would cover that.
- They then renamed it without another edit, or upstream took their final content. That is every moved file, and every file of every merged export.
- An import has written the file since. That is every file that upstream ever changed.

In each case the safe answer is a conflict for ordinary imports after every `gc`. Keeping hashes of collected lines would decide them, but `gc` promises to remove that data.

**Tests.** `TestPatchOfACollectedVersionIsAConflict`, `TestKnownIssueCollectedPatchRestoresADeletedFile`.
