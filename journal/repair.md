# Repair

## Problem

Only single log servers and voters were replaced, by the first spare that was ready, and the replaced node was removed for good. A zone that was down for 16 s, with `--replace-after 8s`, left two of three voters and
two members of the shard in one zone. `status` exited 0, and the loss of that zone stopped the cluster. Indexers, resolvers and aggregators were never replaced, and a shard with one survivor was left alone.

## What becomes of a replaced node

A temporary placement can only be undone if the nodes of the returning zone are usable again, and if the member that gives way stays a spare. So this was the first decision. The options were compared by reading the code; only the last was built.

| Option | Verdict |
| --- | --- |
| Refuse every replacement that concentrates a set in one zone | The least code. But after a zone's loss, every shard and the voters would run without any tolerance while spares are idle. |
| Demote the node to a spare, under its ID and with its data | A log store's floors name one shard, and cover every segment below a global ID. In another shard it would trim records that it has just copied, and as a spare it would never purge redacted ones. A voter would re-enter Raft under a removed ID, which the start gate's argument excludes, and former voters would live for ever beside each past membership. |
| The same, but a log server may rejoin only its former shard | Safe, but after one outage each spare is tied to one shard. |
| Wipe the store when the view says "spare" | A view can be older than the disk, as in a restore from copies, where that store may be the last copy. |
| Remove the ID as before, and let the process rejoin under a new ID and the same name | Chosen. It is what an operator did by hand, so it needs no new safety argument, and one mechanism serves every role. The wipe follows a committed removal that a drain has proved. |

The costs: a returning node copies everything again, which with an archive is only what no checkpoint covers. Each rejoin takes one of the view's 10,000 entries. And an indexer's cache, which may be the last copy of content that all log servers have lost, goes with its directory.

Three places assumed that a name has one ID. The cluster file overrides addresses by ID. A restore from copies deletes the saved view, so a rejoined node would have found its former ID in the cluster file, and refused its own directory; it now asks the cluster
when the owner's marker names an unknown ID. And the supervisor skipped removed nodes, so a replaced one on a fresh disk never started.

## One survivor

The old refusal, "has used up its tolerated loss", protected nothing: the drain's proofs do. A recovery counts only the replicas that a segment names, so a spare's copy cannot enter its quorum, and no new rule was needed.
The drains of the dead members stay open until their segments are closed. Only the agents of those segments wait.

## Without spares

| Case | Decision |
| --- | --- |
| A group is all down | Its slots move after 30 s. Its members serve again if they return before the move commits. |
| One member of a pair is down | 60 s, so that a reboot moves no slots. Not if more than a quarter of the indexers are down: the others already carry their load, and regrouping after a zone's loss would move most slots twice. |
| A shard | Placement and the sweep already empty it within 10 s, and the next checkpoint covers it. Retirement adds two spares and a clean status. It needs no "retiring" state: an open is refused when its shard is gone, and the view is refused if a segment was opened first. Resolvers and indexers already handled an absent shard, for restores. |
| A voter | Nothing. Four voters tolerate no more than five of which one is dead. |
| A resolver or an aggregator | Nothing. Substitutes and the bypass exist. |

A full log server is not replaced, because its records would fill the spare too.

## Budget

A move counts until its spare is complete, unless a member is down: a stuck move would otherwise stop all others. Four shards at 64 MiB/s, and four groups, are a guess; no run has reached the bandwidth limit.

A node that is down for less than `--replace-after` causes no move. One that is down for longer, again and again, would be replaced, rejoin, and be moved back in each cycle, because it is its zone's only spare. So its delay doubles with each failure
after a short uptime. The count is the leader's soft state, so an election forgets it.

## Found by testing

| Finding | By | Fix |
| --- | --- | --- |
| When the only two indexers died, the spares were "not ready", because they wait for a resolver, which only they could become. | simulator, 2 of the first 60 seeds | A spare indexer needs only to be reachable. |
| After a zone's loss the log servers were replaced more than 5 s after the voter. The new voter's start gate causes an election, and a new leader listens for 5 s first. | unit test | One view starts every move. |
| A machine with a spare on it died, and the status never became clean. | namespaces | Dead spares, and surplus gateways, are removed too, and may rejoin. |
| That removal gave a flapping spare a new ID in each cycle. | simulator, 5 of 100 seeds | Its delay doubles too. |
| With six aggregators on three zones, each shard's two were in one zone. | reading | The second is taken from another zone. |

In 1,500 seeds of `TestRepair`, three more failures were the simulator's own: a check that read a retired shard, and twice the expectation of a clean status while the destroyed machine's zone had no spare.
Each of the 16 mutants fails within 170 seeds.

Test clusters now repair only if they ask for it. Otherwise a test that keeps a group down would depend on the speed of its machine.

## The resulting rules

The cluster replaces a node that has been down, or without a usable disk, for 30 s (`serve --replace-after`). A nearly full disk counts too, except a log server's. `serve --replace-after 0` turns repair off.

| Failure | With spares | Without |
| --- | --- | --- |
| one or two log servers of a shard | They copy the shard. | New saves go to other shards. With an archive, and while half of the shards are healthy, the shard is retired after 60 s: its survivors become spares, and three spares form a new one. |
| a voter, resolver or aggregator | One takes over. | The others carry on. |
| an indexer | One joins its group. | After 60 s the other indexers regroup, unless more than a quarter are down. |
| a whole group of indexers | They load its slots. | The other groups load them, unless one has a nearly full disk. |
| a spare, or a gateway while others run on two hosts | After 60 s it counts as replaced. | The same. |
| a zone, of three or more | They take over in the other zones. `status` lists what then depends on one zone. About a minute after the zone returns, its nodes take their duties back. | The other zones carry on. |

A replaced node that comes back deletes its data, which the others have proved to hold, and rejoins as a spare under its name. Until then `status` names it in a line of its own. `cutlog node remove NAME` makes its removal final.
A node that fails repeatedly gets a duty only after a longer and longer time of health. At most four shards are copied at a time, each at up to 64 MiB/s.
