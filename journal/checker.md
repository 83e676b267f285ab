# The checker

It must verify 100 million changes against what clients sent and got back, and must not share a bug with the resolver.

## Independence

The model has its own conflict rule and its own hashes, built differently on purpose: it keeps deleted files where the resolver looks winners up in the
index, and sums the tree digest in 32-bit limbs with late carries. It shares only the data types, and the client through which it reads.
A test runs 30,000 random changes on eight colliding paths through the production resolver and requires agreement. Another damages a history or its
records in 25 ways, with consistent hashes where a real bug would have them, and requires the right kind of violation for each.

For collisions it accepts any colliding file as the winner, because the contract leaves the choice open. Checking one scans all files, so a history
with many collisions in a large tree verifies slowly.

## Records without memory for the history

| Option | Cost |
| --- | --- |
| A map from (agent, sequence) | Tens of bytes a save in memory: gigabytes at 100 million |
| One ordered stream for each agent | 40,000 files, or all of them in memory |
| **Blocks sorted by position, merged during the replay** | Only the blocks that overlap the current position |

Only the last was built. Outcomes arrive almost in position order, so few blocks overlap. Reads, listings and heads have a position too, and use the same
path; so do the fresh samples, which are read before the replay. Only saves without an outcome stay in a map. A record is 16.8 bytes a save, with 64-bit fingerprints.

Refused saves are not recorded, although an overload has millions. Each run has new agents and records everything else that they sent, so any change of
theirs without a record is a violation. That also catches a retry that landed under a second sequence.

Each directory keeps the count and the sum of its files' fingerprints, so a listing is checked in constant time. The client side leaves an
entry that is out of order out of the sum.

## Speed

`BenchmarkVerify` (3 million changes, 1 million files, uniform keys, with records) does 351,000 to 369,000 changes/s on one core, so 100 million would take
under five minutes; that length was not run. Cache misses in the path map are 43% of the profile and SHA-256 is 21%. Against a cluster on a busy machine,
1 million changes with 3 million puts took 8.6 s.

## What the fault tests found

No lost, duplicated or reordered change so far. Two failures were about what "healthy" means:

- Just after a restart, the status still holds the old process's heartbeat. A test therefore killed a second sequencer while the first was at the start
  gate, and ordering waited, as designed. `WaitUntilHealthy` now also asks each node.
- A log server with an old disk reported no under-replicated segment while it lacked cut records, because it learns of cuts some rounds late. The test killed both
  peers in that interval. It now waits until that replica itself returns every record, and then kills them; 24 runs passed.

A third failure was a limit of the HTTP API. A client gave up on an `open` at a paused gateway and opened at another one. The first gateway resumed, executed the
abandoned request, and fenced the live client; 222 saves were refused and none was lost. The contract allowed this, because `open` was unconditional.
At first the generator worked around it by opening again. [gateway-failover.md](gateway-failover.md#a-late-open) has the fix; now any fence fails the tests.

## First fault table

One run each, 20,000 saves/s of 4 KiB, at load averages of 20 to 87 on 32 cores. The longest wait before any fault was already 10 to 58 ms, so this
cannot decide the 50 ms limits. Cells are the longest acknowledgement and outcome waits in milliseconds.

| Fault | During | At the node's return |
| --- | --- | --- |
| log server: pause; kill; 400 ms flush | 41, 46; 45, 68; 22, 48 | 28, 42; 42, 61; 11, 15 |
| aggregator: pause; kill | 25, 28; 4, 8 | 38, 46; 25, 33 |
| indexer: pause; kill | 26, 35; 27, 121 | 21, 25; 38, 51 |
| leader: pause; kill; 400 ms flush | 19, 164; 33, 49; 30, 174 | 38, 49; 49, 57; 96, 104 |
| follower: pause; kill | 27, 48; 61, 66 | 111, 154; 229, 258 |
| gateway, two runs, outcome: pause; kill | 831 and 597; 497 and 748 | 183 and 325; 207 and 188 |

The gateway misses its 500 ms. 2,000 logs are taken over at once; that was not profiled.
