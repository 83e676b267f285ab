# A read error was not treated as damage

**Found by** two independent testers (models), of storage and of the write path.

**Symptom.** One unreadable block (`EIO`) put a sequencer into an endless restart loop, kept a log server from starting, or stalled its
backfill without a log line. A wrong checksum in the same block healed. An indexer's manifest and `node.state` had the same mistake.

**Cause.** Each store had its own list of the errors that mean damage, and applied it to some reads only. None had `EUCLEAN` or `EBADMSG`.

**Fix.** `disk.IsDamageError` is the one list. A scan skips unreadable blocks, and the record index, the slots and `node.state` are rebuilt.
Irreplaceable state survives a transient error: a sequencer sets its directory aside only if a read of its whole state fails again, and a
log server scans the file again at a start at which it is readable.

**Tests.** `TestReadErrorIsDamageOnlyIfItRepeats`, `TestFailedFlushOfATableKeepsTheState`,
`TestReadErrorInAScanCostsOnlyItsRecordsWhileItLasts`, `TestReadErrorInTheIndexStartsARebuild`, `TestUnreadableManifestDeletesSlots`,
`TestUnreadableStateFileIsDamage`.
