# A dead shard's held tail stopped ordering

**Found by** an independent tester (a model) of the write path.

**Symptom.** An agent moved from a paused shard to a second, which died. When the first resumed, no agent got an outcome.

**Cause.** The leader kept the second shard's requested tail, and cut it with its predecessor. The resolvers had evicted its headers after 10 s without a report.

**Fix.** A resolver keeps the headers of a tail that it has requested, until the tail is cut or the leader says that it never will be.

**Rejected.** Only expiring the leader's request: a proposed cut can commit any time later.

**Cost.** Those headers stay within the half of the budget that blocked segments may use.

**Tests.** `TestHeadersOfARequestedTailOutliveTheirShard`.
