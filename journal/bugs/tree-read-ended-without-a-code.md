# `ReadTree` ended with an error that had no code

**Found by** an independent tester (a model) of the core under load.

**Symptom.** At its deadline, `ReadTree` sometimes returned a bare `context.DeadlineExceeded`, where every other read returns `ErrUnavailable`.

**Cause.** The check between two batches returned the context's error as it was.

**Fix.** The error matches both.

**Cost.** None.

**Test.** `TestStreamIsUnavailableWhenItsContextEnds`.
