# A forced removal lost a save silently

**Found by** an independent tester (a model) of the known limits.

**Symptom.** `node remove --force` of the last holder of a change exited 0. The change was then `not_found`, with a clean status.

**Cause.** The command did not tell a harmless removal from one that loses data.

**Fix.** It is refused unless a running member is complete and the open segments can be recovered. `--accept-data-loss` overrides that.

**Cost.** A procedure that gives up a disk needs the new flag.

**Tests.** `TestForcedRemovalOfAPossibleLastHolderNeedsConsent`.
