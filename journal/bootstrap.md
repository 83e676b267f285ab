# Bootstrap is a separate command

## Problem

An empty sequencer must never found a cluster: three replaced machines would otherwise start a second, empty history under the same name. But the first start needs exactly that.

## Options

- **A flag of `serve`.** It ends up in the systemd unit, and stays there.
- **Seed data in each host's credentials directory.** That directory is copied again to every replacement machine, so each replacement would look like a rollback to the first day.
  The start gate survives that for one voter, but not for all at once.
- **`cutlog cluster bootstrap`, run once by hand.** One more step in the manual. It refuses a directory that is not empty.

We chose the command. `cutlog dev` runs it only when it creates the cluster file. Nothing here was measured.

## Addresses

The sequencers hold the membership, so the first design took addresses from them too. But `cutlog dev` must resume when another program has taken one of its ports, and an
operator must be able to fix an address while the cluster is down. So the cluster file's addresses override the committed ones. Each request names the cluster and the node that
it is meant for, so that a node which has inherited a port never answers in another's name. `dev` picks ports below the kernel's ephemeral range, because an outgoing
connection could otherwise take the port of a node while it is down.
