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

## While `serve` runs

A container has one command. `serve` on an empty directory already waited, but it wrote its lock and state files, so a later bootstrap refused that directory as not empty.
The only way was a job that mounted each volume first, which invites an init container that bootstraps on every start.

| Option | Why not |
| --- | --- |
| The command leaves a staged store in each directory, and the running voter adopts it | One `exec` for each host, and the last races with the cluster that the first two have formed. |
| Bootstrap one voter, and let the others copy | The start gate refuses a majority of empty voters, for good reason. |
| The supervisor does it | `serve --node` has none. |
| **The command asks every voter over its port, with the host's certificate** | Chosen. |

A voter that accepts closes its store, runs the same code as the offline command, and re-executes itself. The command first asks all voters without changing any: two emptied voters
beside one that has the history must copy it. The store itself still refuses to replace any state. The command chooses this path when the data directory is locked, not by
probing the network, so its offline form behaves as before. A script that repeats it on each host gets exit code 0 while the history has no change.

## A second history

The new history refuses HTTP saves without `Cutlog-History`. The bootstrap knows of the earlier one from the empty file `history-started`, which nodes write beside the cluster file; one voter's host
with that file is enough. A `cutlog dev` whose whole directory was deleted has no such record, so it starts a first history.

The new history has the nodes of the cluster file. If a voter or a whole host of that file was removed, it has the last membership instead: `cutlog serve` records that
in `membership-*.toml` beside the file, and `cluster bootstrap` replaces the file with it and says so. Then copy the new file to `prod/`, and, before its bootstrap, to any host
whose `cutlog serve` did not run during the last change of the membership.
