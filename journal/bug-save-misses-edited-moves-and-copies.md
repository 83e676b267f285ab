# `save` misses some moves into omitted paths, and copies out of them (open)

**Found by** a developer (a model), as the cases that [the rule for withheld files](bug-save-guessed-about-withheld-copies.md) does not recognize. `save` exits with 0 in each.

| Case | Published | Cause |
| --- | --- | --- |
| A tracked file is edited, and moved over a withheld file of another name. | Only the deletion, with the usual warning about the target | The target has neither its name nor its content. |
| It is edited and renamed, and an arriving rule ignores the new name. | The same | The same |
| A withheld file is copied over a tracked file. | Its content | Only new files are compared with withheld ones. |
| Some of its lines go to a file with a new name, a new inode and mostly new lines. | Those lines | A resemblance needs about half of the lines. |

**Not fixed.** Refusing every deletion while a path is withheld was rejected, because it stops plain work beside an untouched `.env`. No other fix was tried.

**Tests**, as expected failures: `TestKnownIssueSavePublishesHalfOfAnEditedMove`, `TestKnownIssueSavePublishesUnrecognizedWithheldContent`.
