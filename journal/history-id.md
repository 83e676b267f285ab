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
- An emptied node learns the ID over a stream from another node, so it cannot check that stream first. It accepts it, and closes it if the ID turns out to differ.
- Before the first election there is no ID. Only the view and the status are served then, because an operator needs them to see why.
- Plain HTTP is protected only if the caller sends the header. Requiring it would break every existing program.

## A related bug: responses of another request

The Python client's pooled sockets survived a fork, so the processes of a pool read each other's responses. The SHA-256 check passed, because it compared a response
with its own header. The child now closes its copies. Each request also carries a random ID that the node echoes, which covers any other cause, such as a faulty proxy.
An agent cannot be shared that way, since both processes would use the same sequence, so it raises in the child.
