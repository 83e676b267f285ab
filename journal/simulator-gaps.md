# What 100,000 seeds missed

## Problem

At 1a5332c the [simulator](simulator.md) passed 100,000 seeds and caught all 14 of its mutations. Tests on real processes then found
seven bugs that lost acknowledged changes or stopped the cluster. More seeds would have found none of them: each needed an event
that no seed could draw, or a check that no seed made. The mutations did not show this, because they broke only rules that existed.

| Bug | Why it was missed |
| --- | --- |
| A removed log server still acknowledged, while recovery ignored it | The fault model shared the product's wrong assumption that a replacement is the shard's one loss, so a seed had spares or disk losses, never both. The count of copies also included removed servers. |
| Removal trusted health that was 1.5 s old | There was no operator. Only automatic replacement removed a node, and only one that had been silent for longer than that. |
| A backfill never ended | Paging paused at 8,192 closed segments. A seed had at most four agents, and the limit was a constant. Nothing checked retirement. |
| "No problems" while one more failure blocked an agent | Nothing read the status; with no gateway process it would never have been empty. Every fault was healed before liveness was checked. |
| An emptied node never rejoined after the sequencers were replaced | A seed had at most one spare sequencer, and then no disk loss, so the cluster file always named a current majority. |
| A follower hung once every indexer was replaced | The code does I/O, and was outside. Indexers were never replaced, and clients were handed the newest view by the simulator. |
| A gateway or leader that was cut off from one role blocked work | Partitions lasted at most 8 s, and liveness was checked only afterwards. Gateways did not run. |

## Decisions

**Check the invariant, not only its consequence.** Losing a change needs a removal, a lagging member and a lost disk in one order.
"An acknowledged record is on two servers that are not removed" fails at the first of these. On the unfixed code that check failed in 102 of
1,000 seeds. With it disabled, an open reissued an acknowledged sequence in 2 of 3,000.

**Let the product's status open the fault budget.** When the status lists no problem, the simulator forgets earlier disk losses, fails any one node,
and requires progress while that failure lasts. The alternative was an oracle that decides from the ground truth whether a healthy route exists during the random
faults. It was not built: it would restate the recovery rules, and so their mistakes. A partial failure of one node needs no oracle, since its total failure is tolerated.
The price is that liveness is not checked under two lasting failures, except for the loss of all aggregators.

**Shrink limits by seed, through configuration.** Rewriting the constants in an overlay would need no production change, but gives one
combination for each build. Timeouts had to follow: with one header in a fetch, an indexer needed over 60 s for 4,136 positions, which first looked like a stall.
A wait then counted from the last new position, and the convergence timeout grew with the history.
That first left the total unbounded: one position every 14 s passed as a failover. A bound on the extension still allowed minutes.
The extension is now gone: 800 seeds pass with a fixed 15 s for each failover.

**Aim some faults.** The mutation "recovery ignores a draining replica" survived 3,000 seeds with an operator. The record must stay uncut, so the leaving server must
also be cut off from the aggregators. One fault now draws that partition, a crash, the removal and the disk loss in a random order; seed 754 then caught it.

## The extended simulator on the unfixed code

At f5184ae, where only paging and the gateway were fixed. Paging was measured with its fix undone. False ends were off for the other rows, because they masked them.

| Bug | First failing seed |
| --- | --- |
| A save is acknowledged by a removed server | 17 |
| A removal leaves one copy | 45 |
| A voter's removal leaves the cuts, or the removal itself, on one disk | 21 |
| Paging stalls | 2 |
| An open waits for the one log server that failed after "no problems" | 551 |
| A node never rejoins after the sequencers were replaced | 484 |
| A leader that is cut off from a role blocks work | 65 |
| A writer's false end blocks its shard | 7 |

The hung follower is still outside the simulator; `test/failover` covers it. The gateway's rules entered the simulator only after their fix, so a mutation stands in for that bug.

## What it found in the fixes

| Finding | Frequency | Fix |
| --- | --- | --- |
| The first check of a writer's end accepted one holder, so a false end acknowledged a record with one copy | 8 of 2,000 seeds | An end needs two signed acknowledgements. |
| A false end left a seal's target on a log server. After a change of leader it reported "copying" for ever. | 2 of 6,000 | A target that no peer can supply is withdrawn. |
| A voter that drained while down came back, and waited for a successor although a spare was ready | 1 of 2,000 | The drain promotes the spare. |
| An emptied log server took a lagging follower's last page, and a stale cut of an open segment, as proof that it was complete. The status was empty while a record had one copy. | once | The leader confirms the last page with a linearizable read, and the server is degraded until its earlier boots' segments are closed. |

**A wrong guess.** The first of these looked undecidable, because a silent replica may hold the second copy, and the fault was briefly limited to
ends beyond every appended record. Signatures decide it, and the limit was removed.

**A lucky find.** The last one appeared as the "catch" of an unrelated mutation, whose only effect was to change the schedule; 25,000 seeds of the unchanged code passed.
So read why a mutation fails. A direct check, that a restarted server reports no degradation only with all earlier records, failed in 45 of 500 seeds.

Two rules have a second defence, so their mutations break both: voters offer their view and nodes poll for it; and the leader and the log server each report degraded segments.

## Long runs

| Commit | Result |
| --- | --- |
| 617d3cd, before the slot tier | 80,000 seeds passed. The other 20,000 did not finish, on an overloaded machine. |
| b772812 | Seed 68,830 of 100,000 stalled a resolver. A log server that reached no sequencer repeated a tail that was already cut, so the headers past that segment's end never expired, and filled the budget. |
| 5ae2926, with the fix | All 100,000 passed. |

## Standbys and the control stride

Seeds with two shards already had standbys, but resolvers fetch the headers that a standby aggregator omits, so saves complete without it. A new phase counts its headers.
3% of the seeds have a stride of 3; 100 seeds that all had it passed. The first failing seeds of the new mutants were 8 (no standby requests a cut), 37 (no standby gets or sends headers) and 99 (timeouts ignore the stride).

Two changed tests were reviewed. `TestGroupThatIsCutOffServesNothingStale` is as strict, given that `TestLatestIsNoOlderThanAnyPositionShown` now covers listings.
`TestReportsArePacedInALargeCluster` had come to check the interval of the flushes instead of that of the reports, and now checks both.

## A mutant that the seeds rarely reach

"An indexer denies a change whose outcome it has sent" needs a query without a leader, just after an outcome has overtaken the feed. It was the last of 149 mutants still searching, after 7 minutes,
and each change of the draws can move its first failing seed past 20,000. `TestMutationOfTheServedPositionIsCaught` requires a scripted test to catch the same mutant.

## Mutants that only seemed to be caught

A mutant counted as caught if any seed failed. Two mutants of the repair both "failed" at seed 939 of `TestRepair`, with the same message, and so did the unchanged code.
That seed counted one replacement twice, because a slow drain lasted for two cycles of a flapping node. The two mutants had really survived the seeds before it, and a third ran into the timeout of 10 minutes.

- Each mutant's failing seed now also runs without the mutation, and must not give the same failure.
- Those three have scripts, which take under a second. Two need a group that is left with one member or one zone, and the third a retired shard with three spares.
- Scripts also catch the mutants of the retirement's check of the archive, and of what a collection keeps for imports and exports. The simulator has no tokens, so the log server's unit test catches the two mutants of their limits.

The first script for the archive's check caught nothing. It lost every object, so the next checkpoint failed and found the loss. With one lost layer, the rebuild still finished within the 100 ms between two of the script's checks.

Seed 1658 of `TestSeeds` was the simulator's bug too. A replaced node rejoined after the backup, so the restore had no disk for it. The backup now waits for a rejoin that has begun, and no other begins.
