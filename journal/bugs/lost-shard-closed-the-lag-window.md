# A lost shard closed an agent's admission window

**Found by** an independent tester (a model) of the write path.

**Symptom.** An agent with an uncut change on a lost shard moved to another, and got no more acknowledgements.

**Cause.** The window waited for that change's outcome. It was removed only when the whole history stopped.

**Fix.** It is also removed once an outcome from a former segment is 3 s late.

**Cost.** Under overload, a log that has just rolled may lose its window once.

**Tests.** `TestOutcomeOnAFormerShardDoesNotRestrictAcknowledgements`.
