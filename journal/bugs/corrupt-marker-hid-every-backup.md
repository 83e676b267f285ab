# One corrupt marker made every backup unrestorable

**Found by** an independent tester (a model) of users' reports.

**Symptom.** The cluster was gone, and its newest marker, of 550 bytes, was truncated. `backup --list` and every restore failed, also of
earlier, verified backups.

**Cause.** Only the newest marker listed the restore points. Each marker deleted its predecessors, and the readers tried no other.

**Fix.** The sweeper now keeps the marker of every protected checkpoint. `ReadRestorePoints` takes the newest intact one, and warns of
each later one. A marker lists all earlier points, so a corrupt one hides only its own. An error that is no loss, such as a timeout, still fails.

**What must not fall back.** `CreatePin` shared the function. A pin needs the newest marker, because that one may have dropped the point,
so a restore beside a corrupt marker copies everything before it starts. The leader's check for lost commits is unchanged too.

**Limits.** A deleted newest marker leaves no evidence, so there is no warning. An earlier marker can list a point that has expired since,
whose restore fails as incomplete. The points that an earlier release wrote have no marker of their own; later points' markers list them.

**Cost.** One listing of the markers, only after a corrupt one.

**Test.** `TestCorruptMarkersHideOnlyTheirOwnRestorePoints`.
