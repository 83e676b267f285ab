# Replacing a host

## Problem

A host with five nodes took 11 commands: `add-host`, five additions and five removals. The operator had to invent names and ports, and a removal that came before its successor was ready was refused.

## Options

| Option | Why not |
| --- | --- |
| Give the old nodes new addresses, and let them start empty | The fewest steps, but a running old host would lose its copies at once, and the old processes could return under the same IDs. |
| A replacement that the sequencers record and drive | It survives the operator's terminal, but adds replicated state for what is only additions and removals. |
| **`cluster replace-host`, a client of the existing calls** | Chosen. It finds its earlier steps by role and address, so it needs no state to resume. |

Successors join as spares, so each removal hands one duty to one node. Added as ordinary indexers they would form new groups and move slots twice. The old host's own spares go first, or they would take over from its other nodes.
Nodes that repair has already replaced get successors too, which restores the number of spares.

After every original host has been replaced, the operator's cluster file lists no running node. Writing the current membership into the new host's file was rejected: a later
bootstrap could then give the voters different initial states. The command only points the removed nodes' addresses at the current voters, and the fourth replacement in its test needs that.

## A host that is in service

With a mistyped NEW that was a member, the command took that host's nodes for the successors of an interrupted run. It removed the old gateway permanently, and then stalled at the sequencer.
The corrected command added no gateway, because the old host had none left. It now refuses a NEW with a duty, unless a node of OLD has begun to leave, as in a resumed run.
Comparing node IDs instead would miss the likeliest mistake: the previous replacement's NEW, left in a repeated command.

## Finding the cluster from an empty disk

A node with an empty disk finds the cluster through any running node of its cluster file, or through its host's other data directories.
If neither remains, and `replace-host` did not write that file, set the address of one node in that host's file to the address of a current member.
