# The status hid the address that stalled a restore

**Found by** an independent tester (a model) of the operator's procedures.

**Symptom.** One host's cluster file had former ports for its own nodes, and the cluster served. After every directory was restored from a copy, there was no leader.
The status said that the host's sequencer was down, and advised `override-gate`.

**Cause.** Since [a rehearsed restore stopped the original](rehearsed-restore-stopped-the-original.md), a node ignores the port that a copy announces, and refuses its streams. Nothing reported the refusal.

**Fix.** Both ends record it, because either may give the status. While the other node is not healthy, the first problem names both addresses and the remedy: correct the file, and restart that host.

**Rejected.** Accepting the announced port. The receiver sees the same handshake from a rehearsal on other ports of the same host, so the restore still waits for the corrected file.

**Cost.** One response header in a refusal.

**Test.** `TestStatusNamesTheAddressThatStallsARestore`.
