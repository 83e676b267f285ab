# Indexers own slots, and follow a feed

## Problem

At 1a5332c every indexer resolved and stored every change, and a read took up to four exchanges. With the documented sizing the
cluster held 10,000 edits/s, and had a p99 of 8 to 10 s at 20,000. More indexers added read capacity only until each was
busy with the writes alone.

## Roofline of one indexer

These are estimates, made before the code. The burst has 60,000 saves/s. A fifth of them touch 6 files on average, so there are
120,000 puts and 120,000 reads a second. 24 indexers of 2 cores form 12 groups of two, so each ingests 1/12 and serves 1/24.
A network message is taken to cost 30 µs on the tunnelled test network, which spent a core on 16,000 round trips a second.

| Work | Per second | Each | Cores |
| --- | --- | --- | --- |
| reads: request and response | 5,000 | 60 µs | 0.30 |
| reads: lookup, and TLS for 17 KB | 5,000 | 35 µs | 0.18 |
| outcomes to agents | 2,500 | 30 µs | 0.08 |
| feed messages | 1,000 | 30 µs | 0.03 |
| compact outcomes of all changes | 60,000 | 0.1 µs | 0.01 |
| rows: memory table, layer and snapshots | 15,000 | 6 µs | 0.09 |
| content: pull and write, about 1 KB | 10,000 | 5 µs | 0.05 |
| one build of 50,000 files a second | 2,100 | 15 µs | 0.03 |
| total, before garbage collection | | | 0.77 of 2 |

It sends 85 MB/s. Two costs would break this budget, and the design avoids both:

- Decoding and hashing each ingested version: 10,000 × 55 KB is 550 MB/s, about half a core. Content stays encoded.
- Fetching content for each read: another 60 µs here, and 60 µs on a log server. That is 14 cores in the cluster.

The only term that does not shrink with more groups is the compact outcomes, at 0.01 cores.

## Decisions

**Outcomes of all changes go to every indexer.** The alternative was to tell the resolver which agents subscribe where. That makes
the feed depend on state that changes with each connection, and a failover would have to move it. With all outcomes, the feed
is a function of the history, the slots and a position, so any resolver can continue it.

**Two streams, not one.** With a single stream, an indexer that gets a new slot would rewind, and deliver no outcome until it had
caught up. The live stream starts at a resolver's head and never waits: when the store is full, the slots leave it and catch up later.

**Slots join a stream only at the same head.** The first design let a message overlap a slot's position, and skipped the rows that the slot had.
Then the hashes at the slot's position are never compared, and rows from a diverged resolver would stay unnoticed. A stream now ends
exactly where the next slots wait (`FeedStream.Through`), and continues under a new ID. That costs a round trip for each distinct head.

**The catch-up starts near the head.** Starting at the lowest slot reads the history once, but then one damaged slot keeps all
others unreadable for a whole replay. Starting at the highest reads it up to 128 times. One pass takes the slots within 8 times the least lag.

**One rule covers a paused, a cut-off and a replaying resolver.** Each indexer probes every resolver each 50 ms, and leaves one that lacks
a position which another reported 100 ms ago. A timeout on silence alone would miss a resolver that responds but gets no cuts.
The indexer's own lag is no criterion, because changing the source would then add work under overload.

**Content is pulled every 50 ms, not every second.** A popular file is read within a second of each edit, so with pulls a second apart such
a read has to fetch. The interval also bounds the time in which a shard's outage can make a delta unreadable. It grows with the number
of shards; see below.

Measured with the campaign profile at 500 saves/s (200 agents, 30,000 files, 4 indexers, 15 s), alternately, each run verified.
Each run had 17,000 to 18,000 agents' reads. The machine was far overloaded, so there are counts but no latencies.

| Interval | Reads that fetched content |
| --- | --- |
| 50 ms | 278, 292, 184 |
| 1 s | 2,798, 2,762, 1,731 |

Sending small content with the headers was not built. At this load it could remove at most the remaining 1.5% of fetches.

**The interval grows with the square root of the shards.** It had been 30 ms for each shard, up to 1 s. An event simulation, not a cluster, gave these figures for
600,000 campaign tasks at 60,000 a second and 64 groups. It has no retries of losers and no network delay. Calls are one indexer's batches and fetches a second.

| Interval | 17 shards: reads that fetch; calls | with the queue along | 100 shards | with the queue along |
| --- | --- | --- | --- | --- |
| 0.1 s | 4.0%; 209 | 3.9%; 184 | 3.7%; 955 | 3.7%; 930 |
| 0.25 s | 9.2%; 161 | 7.6%; 102 | 9.2%; 492 | 8.9%; 433 |
| 0.51 s | 16.2%; 209 (before) | 9.0%; 92 | 16.3%; 374 | 14.6%; 263 |
| 1 s | 25.9%; 322 | 9.0%; 91 | 26.0%; 402 (before) | 18.4%; 215 |

The old intervals saved no calls in a burst: each batch that they avoided caused more than one fetch. Fetches are about 350 times the interval, and batches the shards divided by it,
so the sum is least near 50 ms times the root of the shards: 0.21 s and 0.5 s. At 20,000 saves a second that costs calls: 215 instead of 140 with 100 shards.
Letting a fetch take its shard's whole queue along would save a further third of the calls. It was not built: the read would wait for that batch, and 110 calls are about 5% of an indexer's reads.

**The groups derived from a list of indexers are pairs.** Each member ingests all of its group's rows and content, so triples cost half as much again,
and everything in a slot can be recomputed.

## What went wrong

**Directory rows were quadratic.** Each directory's row had its whole path. A legal change of 100 files, each 2,000 levels deep, made 400 MB of rows,
which exceeds the frame limit. No indexer could receive that position, so all later outcomes stopped. The test of the limit on directories found it.
A hashed parent in the key would have bounded the bytes, but not the 4 million rows of a change that an earlier release accepted.
Now only the first 16 levels have rows, and a client derives a deeper directory's listing from its subtree.

**An emptied indexer did not copy its slots.** Its live stream started at the first resolver that responded, which was its own, at position 0.
Below 500,000 positions it then read the whole history through the live stream. It now skips to the first resolver that has caught up.

**A dropped slot got rows.** The tick dropped slots before it consumed the waiting messages. One of the first 40 random seeds of the machine's test found it.

## Resolvers that all differ

A slot was emptied when a majority of the resolvers had other hashes. With three different histories, any two outvote the third, so each rebuild was emptied in turn.
Now the voters must agree with each other. Reading the code showed a second loop, at two against one: position 0 matches every history, so the rebuild
could follow the preferred resolver, which had just been outvoted. The catch-up stream now follows the live stream's resolver, and never one that has contradicted it.
The test then found that copies from a peer brought in another history, so any disagreement suspends them.

Without a majority, a restarted indexer whose live stream starts on another history than its slots leaves those slots behind, and reports it.
Moving the live stream to the slots' history would keep reads available, but could take the outcomes from a minority.
