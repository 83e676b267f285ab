# A bootstrap refused a new ext4 volume

**Found by** an independent tester (a model) of disks.

**Symptom.** With a volume mounted at a node's directory, as the manual advises, a bootstrap or restore failed with "is not empty".

**Cause and fix.** The check counted `lost+found`. It now ignores that directory, and the cleanup of an unfinished `dev` bootstrap keeps it.

**Test.** `TestNewVolumeCountsAsAnEmptyDirectory`.
