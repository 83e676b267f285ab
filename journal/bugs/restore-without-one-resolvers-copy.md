# A restore without one resolver's copy changed a split record's outcome

**Found by** an independent tester (a model) of restores.

**Symptom.** One resolver had no copy. If the one with the copy started 3 s late, the other rebuilt from the logs, and the outcome changed. Started together, the two diverged in 2 of 7 runs.

**Cause.** A resolver asked its peers once, and only for a position ahead of its own. After a restore all are at 0, and none announced its [retained history](restore-deleted-split-outcomes.md).

**Fix.** `ResolverState` has a flag for a retained history that still supplies headers. In a restored history, a resolver takes a change without a running hash from the logs only after every peer has responded without that flag and without being ahead.
Until then it copies what a peer has rebuilt. The flag ends when the peer's own retained history falls short, so two partial holders do not wait for each other.
The rule also holds until a leader has confirmed the directory. The sequencers' copies serve cuts before they commit the restore, and an emptied resolver would retain what it had rebuilt from the logs by then.

**Rejected.** A timeout for silent peers: the holder may start any time later. Exempting resolvers that have a retained history: it may be a partial copy from before the restore's commit.

**Cost.** Only for clusters with changes from before cluster version 3. After any restore, a resolver that lacks those changes waits for a stopped peer, until that starts or is being removed, also by an automatic replacement.
A restore in which each running resolver has its copy does not wait. The flag shares the byte of `IsDisputed`.

**Tests.** `TestRestoreTakesASplitRecordFromTheOnlyResolverWithACopy`, `TestRestoreWithoutAnyResolversCopyRebuildsUnhashedRecords`. The simulator has no resolver files.
