# An indexer on a slow link never got past one large change

**Found by** an independent tester (a model) of the operator's procedures.

**Symptom.** An added indexer that received 8 Mbit/s was at position 0 after 240 s and 283 MiB, for a feed message of about 10 MB.

**Cause.** Small messages overtake a large one, which then looked lost. After at most 5 s the indexer requested it again, and the copies shared the link. A change of the source made those in transit unusable.

**Fix.** The transport records when a node's incomplete frame last grew. While one from the source does, a stream neither restarts nor moves.
A source that lags is still told to stop, and is left once its backlog has arrived.

**Cost.** If a resolver fails during a slow frame, without a broken connection, the failover takes up to 1 s longer.

**Test.** `TestLargeMessageCrossesASlowLinkOnce` in `internal/server/indexer/feed`.
