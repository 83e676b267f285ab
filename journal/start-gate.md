# The start gate

## Problem

Raft assumes that a node remembers its votes and acknowledgements, and a sequencer may come back with an empty or an old disk. The design gave a four-step gate.
Steps 1, 2 and 4 had been simulated on a prototype; step 3 (membership) and snapshots had not.

## Why it works

A commit that counted a forgotten acknowledgement has a quorum. The answers come from a majority that excludes the starting node, so one of them is another member of
that quorum. If that member is current, it holds the entry or reached a floor above it. If it had not acknowledged yet, the new term stops it from doing so.
The same majority intersects the quorums of the previous and the next membership, because changes move one voter at a time.

## Simulation

`internal/consensus/simulation_test.go` drives the production `Node`. A seed takes 3 or 5 voters, picks loss, duplication and delays of up to 2 s, and for 6 s of virtual time
injects power loss, kills, pauses, slow disks, one-way and two-way partitions, wiped and rolled-back disks (also while the leader is cut off), leadership transfers and replacements of
voters. Logs are truncated to as few as 4 entries, which forces snapshots. It checks that every node applies the same commands at the same indexes, that a term has one leader,
and that reads are linearizable. The group must then converge, and converge again after a power loss of all nodes with the removed ones gone and one disk lost.

Final run: seeds 0 to 29,999, no failure; 5.7 million commands, 5.2 million reads, 134,000 snapshots, 41,000 added nodes.

Omitting one rule at a time, 2,000 seeds each:

| Omitted | Seeds with a violation or a Raft panic | Seeds that never converge |
| --- | --- | --- |
| the whole gate | 1,599 | 18 |
| step 1: only current voters count toward the majority | 2 | 0 |
| step 2: the higher term | 1,129 | 0 |
| step 3: the newest membership | 2 | 375 |
| step 4: no vote below the floor | 57 | 4 |
| step 4: no campaign below the floor | 15 | 0 |

The last row was 0 of 1,000 until a fault was added that rolls a disk back to a state still ahead of an isolated voter. Two rows are caught by one seed in a thousand, so
`gate_test.go` also has a fixed scenario for each row, which must pass with the rule and fail without it.

## What the simulation found

1. **A floor from a learner stalled the group for ever** (29 of 30,000 seeds stalled; the five that were examined had this cause). The leader sent a promotion to the learner alone and lost it.
   Step 3 asked the learner, whose log became the floor; but a learner cannot campaign, and the voters were below the floor. Now such a node is asked and fenced but sets no floor. That is safe
   because an entry committed by the new voters arrives with the promotion's commit index, in the same record, so its holders know that they vote.
2. **Repeated gates starved elections.** A node below its floor repeated the gate every 1.3 s, and each new term restarted the voters' backed-off timers of 2 to 4 s. A term no longer
   restarts the backoff, and the repetition backs off too.
3. **The fault bound covers past memberships.** In 2 of 3,000 seeds, two of three *former* voters lost their record of being replaced, and elected a second leader with the third. No
   protocol can exclude that while they cannot reach their successors, so the simulation now keeps a majority of every past membership intact. To narrow the case to real partitions,
   a gate that passes without a current majority now waits up to 120 ms for every sequencer in the view.
4. **Removing a live voter before promoting its successor can stall** (3 of 600 seeds): the removed node completes a quorum, the leader loses its disk, and two voters remain. So a live
   voter is removed after the promotion. A dead one is removed first, because it would raise the gate's quorum to all three others. The simulation now does the same.

## Additions from reasoning, not from a failed seed

- **"Far higher" is not enough with pre-vote.** A voter grants a pre-vote without changing its term. A candidate that another gate has just fenced could therefore collect a vote in a term that no
  majority knows, above the next fence. A voter now moves to the candidate's current term before it answers.
- **Old memberships are skipped, not required.** Read literally, step 3 needs a quorum of the old disk's membership too, whose nodes may be gone for good. The gate jumps to the newest *committed* membership.
- **The commit of a membership change is flushed**, unlike other commits. Otherwise an idle group that restarts would wait for the voter that it removed.
- **No proposal follows an unapplied change**, so no command after it is committed by voters whom the gate no longer asks.
- **A learner passes the gate too**, or the leader would keep stale progress for it. Adding a sequencer costs one election.

## Limits

A sole voter cannot detect an old disk. A flipped bit in the log's last frame looks like a torn write, and is handled as an old disk: the floor covers it.

With one of five voters down, two others that restart together wait for it. Both may have old disks, which the gate tolerates, and then only the absent voter holds a commit of those three.
Three voters were down at once, so no guarantee of availability applies. `override-gate` ends the wait.

With five voters, a restarted follower that reaches every voter but the leader stays below its floor, and repeats the gate at intervals that grow to 10.4 s. A tester (a model) counted 9 elections in 60 s, and no save took over 0.12 s.
That stays: without the repetition, a floor whose voter has lost its disk is never reached, and each election may yield a leader that the follower reaches.
