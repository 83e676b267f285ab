# A Go agent was `fenced` after another cluster had briefly had its address

**Found by** the [check of the promises](../promise-verdicts.md), defect 5.

**Symptom.** After its own cluster had returned, each save of an open agent failed with "fenced: the writer of epoch 1 is closed". Nobody had opened the agent, and a program that obeys `fenced` stops for good.

**Cause.** `Machine.Interrupt` ends the waiting calls at a refusal that may be temporary. It did that by abandoning every log, and an abandoned log reports `fenced`.

**Fix.** It fails the calls and keeps the open logs. Their records stay in flight, as after a timeout, and the calls' `unavailable` already says that they may appear.
The same holds while a local proxy's token is refused. The checker's exception for this message is gone.

**Rejected.** Only changing the error to `history_mismatch`. That would be as false once the cluster is back, and the agent would still need a new open.

**Cost.** A client whose cluster never returns keeps dialling for its unacknowledged records until it is closed.

**Test.** `TestClientContinuesWhenItsHistoryReturns`.
