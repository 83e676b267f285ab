# Groups, slot moves and their simulation

## The problem

Indexers own slots in groups. Operators already had `node add` and `node remove`, and a documented way to replace a machine: add a node for each
old one, then remove the old ones. That had to keep working without naming groups, and no step could leave a slot with one readable copy.

## Who forms groups

These options were compared on paper; only the last was built.

| Option | Verdict |
| --- | --- |
| Derive groups from the list of indexers in every view | One removal shifts all later pairs, and with them most slots, with no catch-up. Kept only for a view that has no groups yet. |
| `node add-group`, like `add-shard` | An added indexer would serve nothing until a second command, unlike in earlier releases. Removing a group would need a third. |
| A stored plan of steps | It must be repaired after each addition or removal that overlaps it. |
| A pure function from the view to the next step | Chosen. A new leader continues any move, and overlapping commands need no special case. |

The cost is wasted copying. A replacement joins the smallest group, because the leader cannot know which member will be removed next, and may then move
to another. Likewise, the third indexer acquires all slots and keeps half when the fourth arrives.

A move commits all of a group's incoming slots in one view. A commit for each slot would help readers sooner, but each view redirects every client.
Indexers on one host form one group, which scales no storage: pairs on one host would look redundant and not be.

A dead indexer is not replaced automatically. Without a third member to take, that would move its group's share onto disks that were not sized for it.

## Proofs

A proof counts only with the round's nonce, the sender's current boot ID and the current view. Tracking the view in which each assignment began would
save a heartbeat interval for each step, and was not worth the state. The leader requests a proof only when a decision has looked it up, so a settled cluster sends none.

The first resolver node used to stop all embedded resolvers at once, so outcomes waited while it replayed the history. It is now a spare until it proves its
position. One node alone does not take over from several indexers, because that would remove the redundancy.

## What the simulator found

The simulator runs the feed's source and consumer, the outcome machine, the head query and the leader's steps, on a model store. The first 400 seeds passed.
Of the next 3,000, three failed:

| Finding | Seeds | Fix |
| --- | --- | --- |
| With resolver nodes, a leader that reached them but no indexer kept leading. Cuts continued, and every head read waited. | 2 | Reach counts the groups with a reachable member. |
| After replacements, one group of three held the three oldest indexers, and so every resolver. Its loss stopped all outcomes. | 1 | An indexer outside that group resolves too. Swapping the third for it would stop a resolver with history for one without. |

The first model store copied a slot's rows on each append, which was a quarter of the simulator's CPU time.

The mutation "outcomes wait for a slow disk" at first survived several minutes of seeds. A hung store accepted 256 more writes, which an outage
seldom reached. A hung store now has no capacity.

Two more mistakes were in the simulator itself. Its check of the feed's delay was never called, which the linter found; a mutation that only that check
catches now covers it. And its model of calls kept choosing a paused resolver, so an unrelated mutation appeared to be caught by a timeout.

After that fix, two mutations of voter removal and one of gateway routing had no failing seed within the searches tried. A direct check of the voter count catches the first
two at seed 3, and an aimed partition the third at seed 43. Of all 71 mutations, 70 then failed by seed 640; "recovery ignores a draining replica" needed seed 2,463.

## The loss of all indexers and resolvers

The first three indexers resolve, dead or not. New ones waited for a resolver, and the old ones could not drain until a new one was ready.

| Option | Verdict |
| --- | --- |
| Let a down indexer drain while another merely runs | Kept, but not enough. With four lost, the fourth succeeds the first, and `node remove` waits for each removal. |
| Remove a down indexer without a proof | Rejected: a partition would then cost the only copies of slots. |
| The newest indexer always resolves | Rejected: each addition would rebuild a history, and stop a resolver without a proof. |
| The leader commits a substitute after 10 s without any resolver | Chosen. It also restores outcomes, without an operator, when all resolver nodes are lost. It needs view format 3. |

The plan of groups ignores health, so a lost group's slots then moved to another lost group. The first fix redirected only those moves, and the simulator
found three more stalls: a receiver with one lost member, a lost triple that still counted as redundant, and a leader that considered its groups settled during a drain.
Now all slots of a lost group with a draining member go to groups with a running indexer. Each of the three rules has a mutant, caught at seeds 56 and 67.

Three of 100,000 seeds found that a regrouping can stop the only current resolver: a fourth indexer resolves only while the first three share a group.
Each proposed view now keeps a displaced resolver as a substitute, unless the regular ones have proved their history.

## Groups and resolvers today

The files are spread over 1,024 slots. Indexers on distinct hosts form up to 16 groups of two, and beyond that groups of three. In three or more zones every new group has three, in distinct zones. Each group stores an equal share of the slots. An indexer
without a partner is a further member of a group. When you add or remove indexers, the leader forms or dissolves groups and moves slots, while reads continue.

The first three indexers also resolve conflicts; if they share a host or a group, so does one outside it.
They do so unless the cluster has resolver nodes: `cluster init --resolvers 3`, or `node add --role resolver`.
An added resolver is a spare until it has caught up. The first ones take over once two of them, on distinct hosts, have. When the last is removed, the indexers resolve again.
If all resolvers are down for 10 s, a running indexer rebuilds the history from the log servers, and resolves until they are back or replaced.
So if every indexer and resolver is lost, add and start new ones, and then remove the old ones.
