# A starting gateway ignored `timeout`

**Found by** an independent tester (a model) of partitions and restarts.

**Symptom.** A read with `timeout=100ms` took 3 s on a gateway that had not confirmed its view.

**Cause.** The wait for the confirmation was fixed.

**Fix.** It ends at the request's timeout plus 2 s, if that is earlier.

**Cost.** None.

**Tests.** `TestConfirmationTimeoutObeysTheRequest`.
