# A history has an ID

## Problem

A version is a position, and every new cluster counts from 1. After a wipe and a new bootstrap at the same address, a client that had read `a` at version 1 saved
against version 1 of an unrelated `a`, and got `applied`. The Go client's content cache had the same flaw: it was keyed by cluster ID, and holds the locators of delta bases.

## Options

| Option | Result |
| --- | --- |
| The cluster ID | It is in the cluster file, which survives a wipe. |
| The history hash at the position that was read | Exact, but each request would need an index lookup, and log servers have no index. |
| A random ID written by `cluster bootstrap` | Each sequencer host is bootstrapped separately, so they would draw different values. |
| **A random ID that the first leader commits in the view** | Chosen. A released cluster gets one in the same way at its first start, with no migration. |

## Consequences

- One check in front of every route covers streams, reads and the public API, and also refuses a node that kept its disk through a new bootstrap.
- An emptied node learns the ID over a stream from another node, so it cannot check that stream first. It accepted it, and closed it if the ID turned out to differ. That was wrong; see below.
- Before the first election there is no ID. Only the view and the status are served then, because an operator needs them to see why.
- Plain HTTP is protected only if the caller sends the header. Requiring it would break every existing program.

## Nodes left from an earlier bootstrap

With the sequencers started 4 s after the others, one resolver that had kept its disk fed the old files to the new indexers, which had no ID to compare yet. One such sequencer left the
cluster unable to serve reads even after it was emptied. So data now needs equal IDs on both sides, and the question is whom a node believes for its first ID.

| Source of the first ID | Result |
| --- | --- |
| Any sequencer | The defect. |
| Only the leader | Not built: after a restart of the group there is no leader until an emptied voter has joined. |
| A nonce from each bootstrap, committed with the ID | Not built: exact, but released data has none, so it needs one of the other rules as well. |
| A majority of the voters | Safe, but stalls: the first leader applies the ID alone, and then refuses its followers' Raft messages. Simulator seed 191 showed it. |
| **That, or the sequencer's own unapplied log** | Chosen. An old ID cannot be in a new log. |

An emptied voter may have been the one with that entry, so it counts itself toward the majority. With faults aimed at the first election, 4 of 8,000 seeds still stalled: two of five voters
were emptied. It now counts every voter that its start gate found empty, and none of those seeds stalls.

Repeating the handshakes once costs a little: `cutlog dev` was ready in 0.78 to 1.06 s instead of 0.73 to 0.82 s (five alternating runs on a loaded machine). A restart takes 0.6 s, as before.

Stale nodes also served clients among themselves. A starting node now waits for the cluster's word without TLS too, and a running one stops serving when a poll finds the voters in another history.
It does not exit or delete anything, because the foreign nodes may be the mistake. A damaged `node.state` lost the ID, so a file name now holds it as well.

What cannot be told apart:

- Running nodes whose sequencers were emptied, from those whose sequencers are down. They serve reads until the new ones have an ID.
- One voter with an ID beside two bootstrapped ones, from a voter restored to its bootstrap while the third never received the entry (3 of 1,600 such seeds). We refuse both. An empty directory in its place recovers.
  The simulator then stopped restoring any disk from before the ID. A review found that too broad: it now omits that fault only while a majority of the voters may lack the ID.

A directory from a release without history IDs looked like one that is being upgraded, and that gave wrong answers. With one log server's directory from 1a5332c, and a restart of that server, recoveries published 57 of its old records in the new history.
The view now records the release of its bootstrap, and a node whose saved view has no ID refuses a history that began in a later release.

That poll came too late for a voter: Raft had merged its log with those of two bootstrapped voters, and the new cluster served an old tag. The start gate now ignores a response whose state has
another bootstrap version, so no cluster forms. The old voter may refuse everything before it has responded once, so the new ones cannot tell it from one that is down. Their status gives the remedy with that condition.
The test still failed in some runs: empty nodes had taken the old voter's view, and then refused the new bootstrap. Such a view now needs a majority of its voters.

## One refusal is no verdict

A dialer kept the first `history_mismatch` from any address, and its saver then stopped for good, a gateway's too. Now such a node counts as down. Only the configured gateways can say that
the cluster was re-created, and only while no node of the client's history responds. That ends the open agents, but the next successful handshake clears it.

## A related bug: responses of another request

The Python client's pooled sockets survived a fork, so the processes of a pool read each other's responses. The SHA-256 check passed, because it compared a response
with its own header. The child now closes its copies. Each request also carries a random ID that the node echoes, which covers any other cause, such as a faulty proxy.
An agent cannot be shared that way, since both processes would use the same sequence, so it raises in the child.
