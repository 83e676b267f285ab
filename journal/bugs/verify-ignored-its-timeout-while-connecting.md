# `verify` ignored `--timeout` while it connected

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** `verify --timeout 2s` waited 30 s for a paused gateway.

**Cause.** Its dial had the command's context. The other commands with a `--timeout` derive one from it.

**Fix.** So does `verify`.

**Cost.** None.

**Test.** `TestVerifyObeysItsTimeoutWhileItConnects`.
