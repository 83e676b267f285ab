# The anchor: a committed hash for changes without a running hash

**Problem.** A cut from before cluster version 3 fixes no bytes. If a broken writer had split a record, and only the other version was left, a rebuild served other outcomes without a word
([that bug](bugs/rebuild-chose-another-split-record.md)). The waits that narrowed this made an empty substitute [wait for dead resolvers](bugs/restored-cluster-had-no-substitute-resolver.md).

**Rule.** The view holds the history hash at the last position without a running hash. A resolver serves nothing until its own history has that hash.

**The earlier objection was wrong.** It was that such a hash shows a split "only at the end of a rebuild, and with no record left to repair it". A late refusal is still no wrong answer, if nothing is served before it.
It also makes every source safe to try, so no wait for a better one is needed.

| Question | Choice | Rejected |
| --- | --- | --- |
| Which position? | The last without a running hash. Resolvers scan their history backwards until an anchor exists, and watch what they resolve. | The head at the upgrade needs no scan, but a rebuild would then feed no indexer for the whole hashed part too. |
| Once? | It can advance: a segment that was open at the upgrade is cut later. | The end of the unhashed prefix misses those changes. |
| Who says so? | A majority of the resolvers, in their heartbeats. | The first report: one emptied resolver would fix its guess. |
| How is it withheld? | The resolver stores its blocks, and refuses watches, calls, proofs and jobs. An instance that began before the anchor restarts, which ends its streams. | A dry run resolves everything twice. |
| No copy is left? | `cluster accept-rebuild HASH`, for a hash that a resolver reports. | Clearing the anchor lets two different rebuilds both serve. |

**Deleted.** The substitute's guess from its indexer's position. Under an anchor there is no wait for silent resolvers, no comparison of the replicas, and no 10 s wait for a dead log server.

**Kept.** Those waits and that comparison, for positions without an anchor. A backup from an earlier release has none, and its restore would otherwise commit whatever the fastest resolvers read.

**Limits.** The anchor fixes what the resolvers had at the upgrade. If they were rebuilt wrongly before it, or in its first seconds, it fixes that. A refusal does not name the position; the audit does, if a replica still differs.

**Simulator.** `TestUpgradedCluster` alters headers below the anchor. Its one failure, seed 216, was the observer's: it took a history for served that had passed an earlier anchor, while a later one withheld it.
The mutants skip the comparison, serve before the anchor, and keep the anchor of a position that a restore drops. The copy from a peer and `accept-rebuild` are tested only with processes, in `test/upgrade`.

## Rebuilding without a resolver

Within seconds of the upgrade, once a majority of the resolvers agrees, the cluster commits the *anchor*: the history hash at the last such change. An emptied resolver copies another's history, or rebuilds it from the logs,
and serves nothing until it has reproduced that hash. If it gets another, `cutlog status` says that `its history differs from the published one`. Do the first of these that you can:

1. Start or restore a resolver that has the published history. The others copy it.
2. Start every log server. If the status names one that holds another change, stop the other two members of its shard, empty the resolvers, and start them. Once they are ready, start the two.
3. Run the `cutlog cluster accept-rebuild HASH` that the status prints, and empty each indexer that has the earlier history. Outcomes and files may then differ from those that clients saw, so replace their checkouts.

Without an anchor, as in a backup from before cluster version 5, an emptied resolver compares the members' records, and waits once for 10 s if any log server is down. After a restore it first waits for every resolver that may have
the history: start those, or `cutlog node remove` them. Where the records differ, it `stops before position N`: start or restore one resolver that has the history.
If none is left, choose one member of that shard, whose records may give other outcomes than the published ones. With all three members ready, stop the other two, empty one, and start it.
When that is ready, stop it, and do the same with the other. Then start both.
