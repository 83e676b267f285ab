# A node added on loopback never started

**Found by** an independent tester (a model), as a limit that was already known.

**Symptom.** No `cutlog serve` started it.

**Cause.** Its default host was its name, which suits only `cutlog dev`.

**Fix.** That default applies only if the hosts of the cluster are not those of its addresses.

**Cost.** None.

**Tests.** `TestNewHistoryFormsAfterAHostWasReplaced`.
