# Voters with different initial states formed one group

**Found by** two independent testers (models), of the archive and of the manual.

**Symptom.** One of three hosts was bootstrapped without `--restore`, and every command exited 0. If that voter led first, the cluster served
an empty history. Otherwise the first failover stopped it with lost commits. With different cluster files, no leader was elected, and `status` gave no cause.

**Cause.** Each bootstrap writes its state as Raft entry 1 of term 1, so Raft took the states for equal. The only guard was a reservation in the archive,
which a bootstrap without an archive never opens.

**Fix.** The bootstrap ID, which gate responses already carry, now begins with a digest of the nodes, the shards, the archive's URL and the
restored checkpoint. No stored layout changes. The gate ignores a response with another digest, names that voter, and cannot be overridden
while it responds. A first start needs every voter, so no group forms. An empty voter has no state, and is accepted.

A voter that is bootstrapped by mistake after the group has formed would replay the leader's log on its own state. It now discards that state,
which is only entry 1, and copies the group's. An ID without a digest counts as another state, so this also protects the histories of earlier releases.

The tester's script passed with this fix alone. Since [hosts record the archive](cluster-files-did-not-follow-the-view.md), its plain bootstrap is refused earlier, by that archive's owner.
The script then failed to delete a data directory that did not exist. A bootstrap now creates that directory first, so an unusable one also fails before the copy.
Creating the nodes' directories first too failed `TestUnusableServicesAreRefusedBeforeAnythingDependsOnThem`, which requires that a refused bootstrap leaves none.

**Rejected.** A digest in every Raft message would also separate voters that were each overridden while they could not reach the other.
That case needs two overrides and a partition, and the field would be on the path of every cut.

**Cost.** Hosts whose records of the membership differ now need the same cluster file before the cluster starts.

**Tests.** `TestVotersWithDifferentInitialStatesFormNoGroup`, on the sequencers' deterministic harness, and
`TestBootstrapDigestCoversAllButTheAddresses`. The simulator bootstraps all voters alike, and has no such fault.
