# A withheld near copy made `save` refuse an edited move

**Found by** an independent tester (a model) of the checkout fixes.

**Symptom.** A withheld `build/` had near copies of sources. An edited move of a source was refused, also after `build/` was deleted. The previous release saved it.

**Cause.** The moved file has the name and most sampled lines of the withheld one. The sample did not say which lines were the withheld file's own, and after the move the source could no longer be read at its path.

**Fix.** When a withheld file is read, and tracked files have at least half of its sample, the hash of each line that they lack is recorded. A similar file is refused only if it has such a line.
Any other withheld file needs no list, because a match then includes one of its own sampled lines. This replaces the separate rules for absent files, for their names and for samples of published lines.

**Rejected.** An exemption for the name of a deleted tracked file, alone, would publish a secret that returns while its template is deleted.

**Cost.** A scan that finds a new or changed withheld file reads all tracked files, and holds 8 bytes for each line. A copy in which every line of the withheld file's own was changed is a new file.
Unsaved lines of tracked files do not count as the withheld file's own, because a build copies them. If the source had already moved when its copy was read, the move is still refused, with the `--include` command. So it is beside a file that was recorded before this fix and has not changed.

**Test.** `TestWithheldNearCopyDoesNotRefuseAnEditedMoveOfItsSource`.
