# Commands did not wait for a starting server

**Found by** an independent tester (a model) of the manual.

**Symptom.** Run as one block, the README's example failed at `put` after 18 ms, although `--timeout` is a minute.

**Cause.** A refused connection was final, so that a wrong address would fail at once.

**Fix.** Every command tries an unavailable server for 5 s, within its timeout. The Go client is unchanged.

**Rejected.** The whole timeout: a mistyped port would then take a minute to report. Waiting only for the default address: a restarting gateway is the same case.

**Cost.** A wrong address fails after 5 s.

**Test.** `TestCommandWaitsForAStartingServerButNotForever`.
