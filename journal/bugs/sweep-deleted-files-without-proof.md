# The sweep deleted old files that it could not prove closed

**Found by** a developer (a model) during earlier checkout fixes; it was a known issue.

**Symptom.** A process on another machine, or behind a FUSE mount, held a file that a sync replaced, and wrote it over 10 s later. The write was in no file. On overlayfs, a kill after the reference probe had the same effect.

**Cause.** Without a lease, the sweep took the absence of a visible process for proof.

**Fix.** Such a file moves to `retained/` for 24 hours. `changes` and `save` compare its mtime, and its content is compared before the deletion. The overlayfs probe links the file there, so a kill leaves it retained.

No call reports another machine's descriptors, so only keeping every old file for ever would cover a writer that is idle for longer. That stays a known issue.

**Cost.** On NFS, SMB, FUSE and macOS, a day's replaced files take disk space, and one `lstat` each in `changes` and `save`.

**Test.** `TestWriteOfAnotherMachineAfterTheGracePeriodIsPreserved`, `TestKnownIssueWriteOfAnotherMachineAfterADayIsLost`; as root, `TestKillAfterTheReferenceProbeLosesNoInvisibleWrite`.
