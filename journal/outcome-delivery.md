# Delivering outcomes, and fetching headers

Figures are from one shared 32-core machine with other work running.

## Slow clients and old cursors

An outcome goes out at once to a subscription that expects exactly that sequence. Any other subscription is only marked,
and a goroutine for its connection reads the index until it has caught up. The same path serves a failover from another
indexer, a full connection, and a conflict whose winner only the index knows. A queue for each client was rejected on
paper: it would need a bound, and then this path as well.

The index's write queue is readable, so this path does not wait for Pebble either. If it did, a busy log that had fallen
behind once would stay a few milliseconds behind for ever, exposed to every stall.

### A catch-up that fed itself

I assumed that this path need not be fast. Then a run offered 200,000 saves/s to an overloaded machine (load average
115). Outcomes came seconds late, so agents' bases were stale and 72% of the saves lost. The indexer's profile had 37% of
its time in the catch-up path, against 13% in the resolver. An applied outcome needs only the agent's run of positions,
but each loss decoded half a block. Late outcomes cause conflicts, and conflicts made outcomes later.

Now each record in a block carries its length, so that a reader skips to it, and one query serves many cursors with one
iterator and one buffer. For 100,000 old outcomes of 4,000 logs, half of them conflicts (`BenchmarkHistory -files 50000
-conflict-period 2`, both builds at once, median of five): 962 ms before, 398 ms after. It costs about 2 bytes a change.
The parts were not measured apart. One connection thus catches up at about 250,000 outcomes/s.

## Hedged header fetches

A fetch moves to the next member of the shard after 15 ms, so that a paused log server goes unnoticed. In the first
version a late answer counted as a success and reset the backoff, so a rebuilding indexer multiplied the load on log
servers exactly when their disks were slow. With answers that take 400 ms, `TestSlowLogServersAreNotFloodedWithHedges`
counted 431 fetches where 100 suffice. Now each late answer doubles the shard's timeout and each early one halves it: 105.

## Pages instead of streams

A long query is a series of independent requests that each carry the cursor. Hedging, failover and exact resumption are
then one mechanism, and a slow reader holds no iterator. The price is a round trip for each 512 KiB, which the client
hides by fetching one page ahead. No streaming version was built.

## Faults on real processes

`cutlog dev` with two indexers, and `cutlog bench --rate 30000 --files 100000 --file-size 64`, one run, verified:

| Event | Result |
| --- | --- |
| 2 s pause of the indexer that the client watched | longest outcome 118 ms; longest point read 89 ms |
| kill and wipe of that indexer at 1.3 million changes | longest outcome 105 ms; it copied its peer in 0.7 s, loaded the copy in 0.8 s, and was current within 2 s |
| both indexers wiped, no load | each rebuilt 1.8 million changes from cuts and logs in under 6 s, at about 7 µs of its CPU a change |

## Lookups in batches, and recent outcomes on the resolver

Each subscription that was behind had its own lookup, up to 4,096 at once, and each fetched and decoded the blocks of its own conflicts. After a long pause of both indexers
that took up to 8 GiB. An indexer also remembered only what its own feed had carried, so an outcome that it had missed needed the agent's group, and blocked all later ones while that was down.

The recent outcomes now live on the resolvers, which see every change, and one call serves 1,024 subscriptions. That also lets a feed omit other groups' outcomes.
Polling for those by cursor was rejected on paper: a gateway's 50,000 idle logs would be sent in each round. The call names slots and a range of positions instead.

4,000 agents, 20,000 saves/s, and both indexers paused for 15 s. Single runs, at a load average of 70 to 130:

| Resolvers | Code | Longest outcome | Indexers' peak memory |
| --- | --- | --- | --- |
| two nodes | 85212ec | 31.7 s | 2.3 and 2.8 GiB |
| | now | 15.0 s | 0.9 and 1.2 GiB |
| in the indexers | 85212ec | 18.1 s | 1.4 and 1.4 GiB |
| | now | 17.3 s | 1.3 and 1.3 GiB |

An indexer no longer holds a `QueryChange` until its change is published. That needed every agent's outcomes, and the sender repeats the query after 50 ms anyway.

A review found the changed tests as strict as before. `TestQueryWaitsForItsChange` went with that wait, and its successor keeps both responses. The test with the slots down now needs
every outcome while they stay down, and the simulator's group outage has lost an exception.

## Scans while a group is down, in d47d5f4

Written and measured in d47d5f4, which was never released. The shared rule for outages is in the product. **The reuse of an earlier scan is not,** because it does not help losers that each name another path.
Scans leave [summaries](bugs/deferred-winners-blocked-the-history.md) instead, and [end after 2²⁰ positions](catalog.md#winners).

Receipts that took over 1 s started a scan of the history, so slow indexers loaded the resolvers. Receipts and winners now share one rule: the scan starts at an outage, and races the slots.

With a group and the leader down, HTTP outcomes once fell from 110/s to 10/s as the history grew. A scan for a winner ends at the path's last deletion, or its directory's creation,
and so read the whole history for each collision with an old directory, and for each path that never existed. A scan now ends where an earlier one for the same path began.
Blocks read for one such outcome (`TestScansForTheSamePathsDoNotGrowWithTheHistory`):

| Blocks in the history | Before | Now |
| --- | --- | --- |
| 8,200 | 8,196 | under 4,106 |
| 16,400 | 16,390 | under 4,106 |

The first scan for a path still reads everything, and so does each for a directory of more than 1,024 files. The run with HTTP was not repeated, so this is a cause of such a fall, and perhaps not the only one.
