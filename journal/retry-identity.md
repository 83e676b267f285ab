# What counts as a retry

## Problem

Two Python writers opened one agent, and both got `next_sequence` 1. Each saved the same lock file there, and both got `applied`:
a save at an explicit sequence compared only the request digest. Go's `Save` avoided that by comparing segment IDs, which a gateway cannot do,
because it does not know the segments of the request's epoch. The same mistake was in `SaveAt`, in a checkout's recovery of an interrupted save,
and in MCP's advice to call `get_outcome` after a timeout.

## The rule

A stored change is a request's own if the digests are equal and the change's epoch is not above the request's. A change of an earlier epoch lies below the
`next_sequence` of the request's open, so its sender chose that sequence on purpose, as a program does after a crash. One of a later epoch cannot be the sender's.

## Where the epoch comes from

| Option | Verdict |
| --- | --- |
| The Python client puts a random value in each change | It fixes one client, and breaks the retry after a crash. |
| The leader stores the first sequence of the current epoch | After a third open it cannot tell the first writer's change from the second's. |
| The leader stores that for every epoch, or an epoch in each segment | Replicated state that grows with each open, a migration, and a leader in every retry of a published change. |
| **The header holds the epoch** | One byte for most saves. Every source of the digest has the header already. |

The epoch is in no hash, so no history changes. A version 1 header reads as epoch 0, and so counts as any epoch's retry, as before.
Log servers do not check the field: a writer that lies can mislead only its own agent's other writers.
