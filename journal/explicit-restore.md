# A restore is a command

## The problem

Release ce48c43 inferred a restore. Each node compared the inode and birth time of `node.witness`, and the leader counted copies against directories in place, tried to prove a move,
and then drew a history ID to which the running nodes switched. Two restores of one backup were ordered by the wall clock. Whether a missing record mattered was estimated from the copies' commit counts.
More than twenty journal entries ([the bugs of restores](bugs/README.md#restores-copies-and-histories)) each narrowed one gap, the manual had a table of 13 symptoms, and eight known issues remained. They had three causes:

| Cause | Known issues |
| --- | --- |
| The copies ran under the original's ID until the leader decided. | A client of a copy reached the original. Voters on copies published an inherited cut. A later copy's removal was obeyed and saved (twice). |
| A running node moved between histories, so histories needed an order. | An earlier clock ranked lower. |
| The leader guessed what the operator would accept. | Positions were dropped without a wait (twice). A voter with lost commits stalled the restore. |

## Options

None of these was measured for speed, because none is on a path that saves or reads take. The rejected ones were rejected by reading, not built.

**Where the ID comes from**

| Option | Result |
| --- | --- |
| The leader draws it, after a command has set a flag | Nodes still switch IDs while they run, so the join, its restart and an order all stay. |
| One ID while the restore is pending, and another after it | Keeps a late voter's log away for free, but also keeps the join. |
| The command rewrites the Raft state offline | Needs the newest sequencer copy and every log server's records on one host. |
| **The command draws it and marks each directory; the leader commits it** | Chosen. A process has one ID for its life. The other hosts take the ID as a flag. |

Marking hides a directory's former ID, so copies of two histories could be mixed by mistake. The ID therefore ends with a CRC-32 of its source's ID, and each host checks its directories against it offline.

**What detection refuses**

| Option | Result |
| --- | --- |
| Every node on a copy exits | Simplest, but one node on an old disk must catch up unattended, as it does today. |
| The leader refuses | Too late: an election commits the inherited entries. That needed a hook inside Raft's responses, and still left a known issue. |
| **The start gate counts a copy like an empty voter** | Chosen. No leader is elected, so the hook, the proof of a move and the count of members all went. |

The cost: a host with a majority of the voters, and a copied `dev` directory, now need `confirm-move` or `restore-copies` where they used to start unaided.

**How the operator names the last position**

| Option | Result |
| --- | --- |
| A flag of `restore-copies` | The position is known only after the survey, which reads every header. Each backup of one host at a time would need a second stop of all hosts, and hosts could disagree. |
| `override-gate`, as before | Names no position, and also voids the election, which repeats the survey. |
| **`finish-restore --last-position N`, online** | Chosen. It is accepted only if N equals the leader's result. A log server that restarts voids the acceptance. |

The estimate of which missing records are newer than the copies is deleted. So a backup of one host at a time, under load, nearly always needs the command.

**A later copy's view.** Clearing the removals in saved views would start long-removed nodes, whose ports may have successors. Instead the command deletes every saved view but a voter's,
so those nodes start as after a damaged state file, and a node does not save its own removal from a pending view.

**An archive.** The original's checkpoints delete the objects that a copy's checkpoint names, and the copy lacks what was trimmed, so the command refuses. An archive inside a `dev` directory is copied with it:
there the command deletes the history's claim, and the new leader claims it. Before, such a copy ran on, and its checkpoints failed for ever.

## Wrong guesses

- A pending directory first stayed pending when it was copied. Two clusters could then have run under one ID. It is now a copy like any other.
- The command first reused the ID of any pending directory, so that a repetition is harmless. A removed node's leftover directory stays pending for ever, and would have turned the next restore into nothing.
  It now reuses an ID only if no directory beside it has run in that history.
- Responding to every gate query does not end the stall beside lost commits, because the conflicting log can supply the floor. Each side now counts the other as empty.

- `--history` first took any ID of the right source. A script that passed an earlier restore's ID on every host gave that history's positions to other changes.
  No host can tell that from a late copy, which takes the same command. Now the witness file records that its host drew the ID, and the leader commits only after one such node has reported.
  A further cause for `finish-restore` was rejected, because most restores need that command anyway. The cost: if the drawing host loses its directories before the commit, every host repeats the command.

## What remains

A rolled-back snapshot without the command is still unnoticed. The survey still does not read a replaced log server, because the successors could not copy from it.

## What a restore keeps

Copies on which a majority of the voters would run are refused until you restore them, or confirm a move.
**The nodes cannot notice a snapshot** of a volume or a virtual machine, a copy from before cluster version 4, or one on a file system without birth times or stable inode numbers.
Without step 3, those give published positions to other changes under the same history ID.

| What | After a restore |
| --- | --- |
| history ID | new. Running clients, checkouts and requests with the old `Cutlog-History` fail with `history_mismatch`. Connect again, and copy unsaved edits to a new checkout. |
| agents | fenced. Their epochs grow by 1,000,000, and an open returns the next sequence. |
| members | those of the sequencers' copies. If a host knows none of them from its cluster file, give one listed node a current member's address. |
| indexers and resolvers | rebuilt from the logs, and the outcomes of split records from the resolvers' copies |
| tokens | still valid, except those that were created online after a copy from a release without history IDs. Later revocations return from the hosts' records. |
| a node on a disk of another history | refused. Empty its directory or, if it is a copy from the same backup, run step 4 there. A sequencer may then move its state to `raft.discarded-NNNNNNNN`, which you can delete. |
| an archive | The command refuses such a cluster, and prints the command that restores from the archive. Only an archive inside a `dev` directory is part of the copy, and continues in the new history. |

To rehearse a restore, use other hosts or ports. The original's nodes refuse the new history.

| Cause | To keep more |
| --- | --- |
| `no report from NODES` | Start them, with empty directories if they have no copy. |
| `shard S lacks record R of segment G, which was written to NODES` | This is usual after a backup of one host at a time. Otherwise stop one of NODES, give it another copy, repeat step 4 there, and start it. |
| The same, and NODES were replaced during the backup | Stop every host. Give each successor `log/` and `index/` from the copy of a different replaced server of that shard, and start them. |
| `later commits were seen by NODES`, `they had lost commits` | Nothing: the sequencers' copies are older. |
| `saves without a position may be newer on NODES` | Nothing: those copies are of running nodes, or from before cluster version 4. |

After lost content, no copy has the record. To save the later files, put copies from one stop of all hosts on hosts that no client reaches, confirm a move, and start them.
`cutlog export` the tree, `cutlog import` it into a new cluster, and stop the copies for good: they have the original's history ID.
