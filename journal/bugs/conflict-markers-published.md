# Conflict markers were published

**Found by** an independent tester (a model) of the work tools.

**Symptom.** `save` published markers after their directory was renamed, or after a sync had deleted and ignored it.

**Cause.** A conflict belonged to a path, and the scan forgot it if it found no edit there. It did not enter an ignored directory without tracked files.

**Fix.** The scan enters every directory above a conflict. The state records the label of each marker that a sync writes, and any edited file with such a marker has a conflict. Other text that looks like a marker is saved. A file that the store has deleted takes its conflict to a new file of its name.

**Cost.** Once a checkout has had markers, `changes` reads new files too.

**Test.** `TestConflictFollowsARenamedDirectory`, `TestConflictSurvivesInAnIgnoredDirectory`.
