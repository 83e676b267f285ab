# A starting gateway ignored `timeout`

**Found by** an independent tester (a model) of partitions and restarts.

**Symptom.** A read with `timeout=100ms` took 3 s on a gateway that had not confirmed its view.

**Cause.** The waits for the history ID and for the view each had a constant timeout.

**Fix.** Each ends at the request's timeout plus 2 s, if that is earlier.

**Failed attempt.** Changing only the wait for the view: the one for the history ID comes first.

**Cost.** None.

**Tests.** `TestConfirmationTimeoutObeysTheRequest`.
