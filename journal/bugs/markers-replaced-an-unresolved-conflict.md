# Markers replaced an unresolved conflict

**Found by** an independent tester (a model) of mounts, checkouts and reverts.

**Symptom.** One sync could not merge a file, and a second wrote markers into it. After their removal, a plain `save` deleted the first sync's change, which had never been in the file.

**Cause.** A sync moves the base even if it merges nothing, so only the conflict protects that change. A path has one conflict, and `markers` ends without `--resolved`.

**Fix.** While a file with a base has a conflict that needs `--resolved`, a merge that would write markers leaves the file, and is `unmergeable`. The decision precedes the intent, so the recovery of a killed sync records the same kind.

**Rejected.** Writing the markers and keeping the old kind. The report would say that the file was kept, and `--resolved` would publish markers that nobody expected.

**Cost.** Such a file is merged by hand, with `changes --patch`.

**Test.** `TestMarkersDoNotReplaceAnUnresolvedConflict`.
