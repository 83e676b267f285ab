# One large record made a log server count as full

**Found by** an independent tester (a model) of the write path.

**Symptom.** With 60 MiB free, a change of 64 MiB made the log servers refuse other agents' small saves, again and again. A single such
member pulled the record without end: 1.3 GiB in 20 s in an idle cluster.

**Cause.** Any lack of space set one flag for the whole store. A second later the flag was cleared, because 8 MiB were free, and the record
was tried again.

**Fix.** A large record that does not fit is refused alone, with the queued records of its segment. The replica remembers its size, lists it
as a problem, and pulls that segment again only when it fits.

**Cost.** A record above 1 MiB needed 16 MiB more than its size; [a later fix](oversized-change-filled-the-third-disk.md) halved that. A quota that `statfs` does not show still sets the flag.

**Tests.** `TestOversizedRecordStopsOnlyItsSegment`, `TestOversizedRecordIsNotPulledAgainUntilItFits`; the simulator's fault
`refuseRecords`.
