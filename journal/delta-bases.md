# Which content may be a delta's base, and how long a chain gets

All figures are from a shared 32-core machine, whose load average was about 60 during the microbenchmark. "Before" is 85212ec.

## A base is a version, not a hash

**Problem.** A read sent the hash of its cached content, and took that content if any version in the chain declared the same hash. But a writer may declare
any hash. After one broken delta, a correct client built on bytes that nobody else got: its edits applied, and no other client could read them.

Looking for the same mistake found six more places: a delta without any base was applied to the cached content; small files, the gateway's spool and the checkouts'
cache were found by hash; an empty file's hash was never checked; and a retry that found an earlier record named its own content as that record's.

| Option | Result |
| --- | --- |
| Indexers decode every put | Not built. Decoding whole copies alone was half of the store's CPU for ingestion (chain-length.md). |
| A delta carries its base's hash | Not built. It finds the fault only after the edit has applied. |
| **Match by version** | Chosen. The request is about 28 bytes shorter, and each stored delta 16. Equal content saved whole under a new version is transferred again. |

A version's bytes depend only on the stored parts, not on the hashes of earlier versions. So they are the same from a cached version, from an indexer's whole copy and from the logs.
One exception stays: a sync does not read a version whose declared hash equals that of the file that the checkout already has. It takes no base from that file.

## Chains in the logs

**Problem.** A version was whole if its hash began with a zero byte. That bounds no bytes, and two alternating contents never get a whole file.

| Option | Result |
| --- | --- |
| A random choice, weighted by the delta's size | Not built: no hard bound. |
| Each delta states its chain's size | Not built: a new encoding, which a broken writer could fill wrongly, and which released deltas lack. |
| **Readers count the parts** | Chosen. An indexer's whole copy records the count and bytes of the deltas that it replaces, so the logs' format is unchanged. |

The limit of 256 deltas keeps the former mean rate of whole files. The limit in bytes is the file's size, so a whole file at most about doubles the bytes before it. It is at least 256 KiB,
so that ordinary edits of small files reach the count first. These are calculated, not tuned.

Longer chains exist already. An indexer decodes one in sections of 32 MiB, and stores a whole copy after each. The table has the first read after a rebuild, of a 16 MiB file with edits of 4 MiB:

| | Edits | Read, s | An indexer's peak resident memory, GiB |
| --- | --- | --- | --- |
| Before | 150 | 3.2, 3.9, 5.3 | 3.6 to 4.0 |
| After | 150 | 3.9, 4.4, 4.9 | 2.1 to 2.7 |
| After | 600 | 17.7, 18.9 | 2.5 to 2.9 |

I had expected far less memory. Three heap profiles show 195 to 270 MB live; the rest is presumably the headroom that an indexer gives its collector. The old reads succeeded in these runs,
although the whole chain exceeds a frame; presumably a retry met a whole copy that the background work had stored meanwhile.

The collector explains part of it. Its percentage was chosen twice a second, for a live heap that had since grown, and up to twice the bound of 1 GiB was tolerated. It is now checked after each collection,
with a tolerance of a quarter. For 150 edits, the peaks of two indexers in three rebuilds fell from 2.3 to 2.8 GiB to 1.7 to 2.0. The versions did not alternate, and the cost in CPU was not measured.

## From the read until the save

**Problem.** In a burst, bases left the agents' 3 MiB caches, and saves became whole files. There were two further causes: a save that was refused as overloaded had already given up its base,
and a save by `base_sequence` had no base until the earlier one was durable. So each kind of slowness made saves larger.

| Option | Result |
| --- | --- |
| Tie the base to the returned `File`, with a weak pointer | Not built. A program that keeps only the version and a copy of the text would lose it, depending on the collector. |
| A reserve for each client | Not built. A thousand clients that only read would each fill theirs. |
| **One list of 256 MiB for the process** | Chosen. It counts the reads of each version, and an accepted save releases one. It replaces the cache's two lists and their shares. |

`cutlog bench --profile campaign --agents 10 --rate 1000 --files 10000 --build-files 100 --duration 8s`, with 100 ms flushes, three alternating runs. The new binary also had other changes of this release.

| | Stored for each save, KB |
| --- | --- |
| Before: the log servers alone | 91.3, 95.1, 95.5 |
| After: all servers | 11.2, 11.0, 10.7 |

`go test ./internal/model/content -run NONE -bench ReadAndSave -cpu 1,8` has the cost of all the new bookkeeping, for a file of 16 KiB. Three alternating runs, in µs:

| | Read, 1 core | Read and save, 1 core | Read, 8 cores | Read and save, 8 cores |
| --- | --- | --- | --- | --- |
| Before | 4.9 to 5.7 | 33.8 to 37.0 | 4.8 to 5.4 | 8.8 to 16.6 |
| After | 6.9 to 7.7 | 28.0 to 31.2 | 8.2 to 8.6 | 11.0 to 16.2 |

A read costs the client 2 µs and three allocations more, and an edit less in all, because its base no longer moves between lists. A process that reads and never saves holds up to 256 MiB more.
Indexers do no new work for a read.

## Fetching a base

The budget counted the new files' sizes, and the bases could be of any size. One HTTP save that truncated 60 files of 100 MiB to 520 KiB took the gateway to 5.9 GiB.
Now each query carries its share of the budget, and the indexer omits a larger file or chain: 151 MiB. Each figure is from one run.

## A version that does not decode

Its error was `unavailable`, so Python retried an archive until its timeout. A sync records its target first, and so could not get past that position even after a repair.
Now the client asks each member of the group to decode the version. Only their unanimous failure makes the error permanent, because an export then omits the file for good.
The status knows only the versions that somebody has read; finding the others would need the decoding of every put.

## What a review found

Five kinds of broken content were tried on a cluster, four of them through the Go client, HTTP and the commands.

| Case | Result | Now |
| --- | --- | --- |
| The version declares its predecessor's hash | `revert`, which the error advises, printed "nothing was reverted". | It reads such a put. |
| An empty version with a wrong hash | Two HTTP requests returned 200. | 422 |
| A delta of the first releases' encoding, which names a missing record | A read waited until its timeout of 12 s. | Log servers refuse that encoding in new records. A stored one is undecodable once every server of the shard has responded without that record. The indexer does not store it, because a restored disk may have the record. |
| One indexer of the group is paused or down | `unavailable`, because every member must confirm. | A paused member made the read wait for over 40 s. Members are now asked at once, and one verdict is final, because it comes from the bytes in the logs. Trusting one member's own copy would let its damage remove a good file from an export. |
| A checkout already has the declared content | `sync` does not read the version. A later save repairs it. | `save FILE` reads an unedited file, and repairs it. `sync` and a plain `save` do not: they would read the whole tree, or need more state. |
| An import's source has the declared content | It was skipped as stored. | An import reads every file that it skips. That cost was not measured. |

## A client that is short of processor time

Written and measured in d47d5f4, which was never released; 49ac245 is not in the history. The chosen variant was [added to the product later](overloaded-group.md#changes). The burst is that of [runs 20, 26 and 28](burst.md#further-runs-in-d47d5f4).

### Problem

In the burst on 200 servers, one load machine was saturated. It then received twice the bytes for each save, and did not recover until the burst ended.
So slowness added work to the resource that was slow. There were two suspects:

1. **Evicted bases.** A slow client has more edits in progress, and more of them lose. A base was retained only until its save was accepted, so the read after a conflict fetched the whole file.
2. **Hedges.** A late process runs a hedge's timer while the response is already in its socket.

### Measurement

`scripts/bench-overload.sh`, with the generator on one core and the servers on three: 20 campaign agents, 20,000 files, and 2,500 saves/s offered for 20 s.
The four variants ran side by side, three times, on rotating cores. Every run verified.

| Variant | Outcomes/s | KB read for each outcome | Cancelled attempts for 100 reads |
| --- | --- | --- | --- |
| before | 748, 666, 712 | 55, 51, 54 | 0.8, 1.5, 1.1 |
| A put's base stays until the put applies, or the path is read again (chosen) | 950, 767, 901 | 24, 26, 25 | 0.7, 1.2, 1.3 |
| A hedge waits for twice the lag of its timer (49ac245, removed) | 785, 656, 754 | 56, 56, 54 | 0.4, 0.6, 0.5 |
| both | 762, 748, 843 | 26, 25, 25 | 0.6, 0.5, 1.0 |

The first suspect explains the bytes. The second change halves the hedges, but they are only one read in a hundred, and the rate does not rise.
The 200 servers were not measured again.
