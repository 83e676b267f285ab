# Search

Finding one identifier through MCP took 750 calls and 14 MB, because there was no search. All figures below come from 4 cores of a 32-core machine whose
load average was 30 to 75, so times are about twice those of a quiet core, and the latencies of saves are mostly noise. Ratios of bytes are exact.

## The roofline

The campaign's tree has 11 KB for each file: 5.7 GB at 500,000 files. Indexers store it compressed with zstd or S2.

| Step for each byte | ns | At 500,000 files |
| --- | --- | --- |
| find the row and read the stored bytes | 0.7 | 4 CPU-s |
| decompress | 2.6 to 3.0 | 16 CPU-s |
| SHA-256, once for each version | 0.9 | 5 CPU-s |
| Go's `regexp`, without a literal | 45 | 250 CPU-s |
| the DFA, four lines at a time | 1.1 | 6 CPU-s |
| build a filter, once for each version | 3.2 | 18 CPU-s |
| ripgrep on a warm checkout: a literal; none | 1.6; 3.9 | 9; 22 CPU-s |

So one CPU-second allows a search to read 4% of the bytes, and to spend well under 1 µs on each file.

## The matcher

`regexp` has no DFA, and would be 80% of a scan. A lazy DFA over its compiled program takes 250 lines, and a seeded test compares the two. A table lookup depends on
the previous one, so four ranges of lines advance together without a branch; only a range that ends in a match or an unknown transition is scanned again.
The DFA also gives "too expensive" a meaning: more than 64 steps of building states for each byte of text.
At first that refused `\w+.{0,60}Error.{40}zz`, which is a reasonable pattern. Now, beyond 256 states, only a line with the pattern's literals may add any.
`[a-m].{60}[0-9]{5}\d` is still refused.

`git grep` reports an empty line after a file's last LF for `^$`. That is not copied. Its treatment of CR is, so that `x$` means the same in both.

## Which grams

15,000 files of the campaign's tree (169 MB of slices of Go's source), and 300 identifiers that occur twice in that source. Each file has one Bloom filter, halved while at most 45% of its bits are set.

| Grams | Size | Bytes read: mean | median | p99 |
| --- | --- | --- | --- | --- |
| none: only the files with a match | | 0.44% | 0.22% | 2.5% |
| 3 | 3.6% | 19.8% | 15.7% | 61% |
| 4 | 6.3% | 4.5% | 2.5% | 35% |
| 5 | 8.8% | 1.4% | 0.80% | 8.5% |
| 5, at 30% of the bits | 14.8% | 0.92% | 0.38% | 7.4% |
| 5, a filter for each 32 KiB | 11.1% | 1.6% | 0.82% | 9.8% |
| 7 | 13.0% | 1.1% | 0.59% | 5.3% |
| **4, and 8 of letters** | **7.0%** | **0.64%** | **0.29%** | **4.7%** |
| 5, and 8 of letters | 9.5% | 0.59% | 0.28% | 4.0% |

Large files have most of the bytes, and nearly every short gram of an identifier like `testHandlerBodyClose`. Long grams of letters are few, and separate those.
On 17,880 whole files of Go's source and of Go modules, exact posting lists without positions would have 0.12 entries for each byte with trigrams, and 0.19 with 4-grams. Even
without false bits, trigrams read 1.3% there (p90 6.8%), so an inverted trigram index is both larger and worse. It would also need merges under edits.

Wrong guesses: filters for parts of a file did not help, because each part adds false positives. A first hash used the middle bits of a product, so small filters saw
only three bytes of a gram, and read 3.2% where the model said 1.4%. Setting bits took 4.0 ns for each byte, and setting bytes 2.1; a callback for each gram took 7.

## Which structure

| Design | A search for a rare identifier in 100,000 files | Cost of a save |
| --- | --- | --- |
| A. Scan all content | 6.3 to 7.5 s on the indexers | none |
| B. List the slot store's rows, and look up a cache of filters by version | 0.26 s; 66 ms of latency | none |
| **C. Keep the paths and their recent versions in memory, beside the filters** | 0.09 s; 24 ms of latency. The filters' cache misses take 0.12 µs for each file | one B-tree update, only after the first search |
| D. Build each filter when its version arrives | as C, and never a backlog | about 1 ms on each member, against 1.5 ms for all of a save today |

C serves the last 30 s, B earlier positions, and A whatever has no filter. D cannot stay within 5%.
Bit-sliced signatures would remove C's 60 ms at 500,000 files, but that is a seventh of a search, and they need merges.

## Under load

A search must read each version that no search has read. The campaign's saves edit about two files of 55 KB, which cost 1.0 ms for each save: 38% decompression, 36% the filter, 9% SHA-256.
Extending the previous version's filter by the grams around the edits replaces the second part by a copy of 3 KB. With 100,000 files and 250 saves/s:

| Time between searches | Median latency | Each search runs on the indexers | and reads |
| --- | --- | --- | --- |
| no saves | 0.06 s, with the start of the command | 0.13 s | 14 MB |
| 0.2 s | 0.075 s | 0.18 s | 16 MB |
| 1 s | 0.14 s | 0.26 s | 34 MB |
| 5 s | 0.84 s | 1.1 s | 117 MB |

**So one CPU-second holds only while a search follows within about 1,000 saves of another.** The rest is decompression, because a gram at the seam of two copied runs needs the base's bytes.
A filter could instead excuse any three adjacent grams at each seam, and never read the base. By estimate that is five times cheaper. It was not built: such a version's
SHA-256 is never checked, so an undecodable file would be omitted silently.

The first search after a start reads everything: 1,130 MB in 2.9 s, for 11 CPU-s. Storing the filters would avoid that, at the price of a format, a budget and a purge on disk.

## Beside ripgrep

With 100,000 files, a rare identifier is 8 to 10 times as fast by the median (2.5 to 15). The start of the command is about half of its time, so the ratio grows with the tree.
A pattern without a literal has 0.7 to 0.9 times ripgrep's speed, and 0.3 to 0.4 for the worst of three. **Decompression alone costs three quarters of ripgrep's whole time,** so 1.5 times needs
a decoded copy of the tree in memory, which the index's bound excludes.

## Sharing the processors

Pages hold no bulk permit, so builds and lookups of winners do not queue behind them. With 100 agents that search without a pause, the saves' p99 was 46, 475, 57 and 116 ms in four runs,
against 27 to 203 ms without searches: this machine cannot show a factor of 1.5. The searches then took 8 to 13 s, because they get an eighth of each indexer's processors.
`scripts/bench_search.py` measures all of the above.

## On 32 quiet cores

One run at 500,000 files and 2,000 saves/s. The index took 485 MB at first, and 948 MB after the loads.

| Load | Servers' CPU in 11 s | Save p99 | Search median, p99 | Work for each search |
| --- | --- | --- | --- | --- |
| no search, twice | 38.8 and 38.0 s | 57 and 22 ms | | |
| a search every 0.2 s | 68 s | 52 ms | 0.05, 0.12 s | 0.5 s |
| every second | 52 s | 24 ms | 0.12, 0.62 s | 1.4 s |
| every 5 s (two searches) | 53 s | 30 ms | 0.73, 1.15 s | 6.4 s |
| 100 agents | 211 s | 71 ms | 2.3, 4.7 s | 0.3 s |
| 95 agents, and 5 that scan | 300 s | 61 ms | 6.2, 8.2 s | 1.1 s |

The saves' p99 under 100 agents misses the goal of 1.5 times against the quieter baseline. Both baselines ran with a loaded index, so the cost while nobody searches is still unmeasured.

## Single searches on those cores

| 500,000 files, 5.6 GB | Time | Work on the indexers |
| --- | --- | --- |
| the first search | 3.3 s | 53 s |
| a rare identifier; ripgrep takes 0.66 s | 0.06 s | 0.6 s |
| no literal; ripgrep takes 0.81 s | 1.2 s | 26 s |
| a rare identifier each second, beside 2,000 saves/s | 0.12 s, at most 0.62 s | 1.4 s |
| the same from 100 agents without a pause | 2.3 s, and 4.7 s at p99 | 0.3 s |
