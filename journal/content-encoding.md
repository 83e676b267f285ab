# Content: bounded chains of copy/insert deltas

## Problem

Edited files average 55 KB and edits about 1 KB. Under zstd such a file is still 13 to 19 KB, so a
night of 576 million saves is about 10 TB per replica. The target is 3 KB per save.

## Method

Commit 5c70ca2 has every design below, in `internal/content/alternatives_test.go`. The data are 40 files
of 40 to 70 KB from the Go 1.26 source tree, not generated ones, with 130 edits each. The edits are
synthetic: one to four ranges are replaced by lines of other files, about 1 KB in all (exponential).
Figures are means per save, on one core of an AMD EPYC, from two runs. They include the periodic whole
files and 14 bytes per locator, and exclude SHA-256. *Dictionary* is a zstd frame with the base as its
dictionary. *Instructions* are copies and literals, found with a table of 16-byte blocks and then
compressed. The number is how many deltas lie between two whole files.

| Design | Stored bytes | Encode µs | Decode µs | Records per read |
| --- | --- | --- | --- | --- |
| whole file, zstd fastest | 18,905 | 407, 474 | 114, 121 | 1 |
| whole file, zstd default | 17,648 | 463, 536 | 107, 113 | 1 |
| one step 4, dictionary (default level) | 4,607 | 585, 602 | 115, 127 | 1.8 |
| one step 7, dictionary | 3,671 | 497, 661 | 104, 139 | 1.9 |
| one step 12, dictionary | 3,649 | 589, 601 | 127, 132 | 1.9 |
| one step 7, instructions | 3,979 | 108, 144 | 85, 112 | 1.9 |
| chain 12, dictionary (default level) | 1,961 | 593, 483 | 169, 148 | 7 |
| chain 12, dictionary (fastest level) | 1,980 | 250, 311 | 150, 179 | 7 |
| chain 4, instructions | 4,254 | 137, 140 | 119, 121 | 3 |
| chain 8, instructions | 2,592 | 116, 102 | 137, 127 | 5 |
| **chain 12, instructions** | **2,057** | **96, 83** | **138, 130** | **7** |
| chain 16, instructions | 1,653 | 88, 95 | 154, 169 | 8.8 |
| chain 31, instructions | 1,335 | 82, 78 | 209, 210 | 16.3 |

As a check with real edits, 21 files (mean 46 KB) that differ between two releases of nine Go modules,
some years apart, take 13,379 bytes whole, 4,465 as instructions, and 4,085 or 3,735 with a dictionary.

## Decision

- **One step never reaches 3 KB.** Each delta repeats all the edits since the whole file, so the best period still gives 3.6 KB.
- **Instructions, not a dictionary.** The plan was the dictionary, because it needs no code. It stores 4% less
  (9 to 16% on the large real edits) but takes three to six times the CPU, and on a gateway that is server CPU.
- **Chain 12.** Chain 8 leaves little margin, and longer chains add records to every read for a shrinking gain.
  The format allows 32, so the value can change without a migration.

A delta lists the locators of its whole chain, so a read takes two round trips at any length. On a
local cluster that other work kept busy, a point read of 55 KB took 2.3 ms at p50 and 4.6 ms at p99 for a whole
file, and 3.2 ms and 5.0 ms at the end of a full chain.

The complete encoder, with SHA-256 and the cache, takes 149 µs and stores 1,980 bytes per save
(`BenchmarkEncodeSourceEdit`). A 4 KiB file takes 19 µs with no allocation and stores 1,303 bytes, which is already
under the target, so files below 8 KiB are never deltas and their saves skip the cache. (They have since moved from zstd to S2: see save-path.md.)

## Where the base comes from

Any durable content is a correct base, so the encoder uses whatever the process last read or saved at
the path, and callers pass no hint. That misses when an HTTP agent read through another gateway or long
ago, and in every CLI process. Then the writer can fetch the base. Measured with 300 serial HTTP edits of 55 KB files that
the gateway had never seen, alternately, on a machine with a load average of 21 to 29:

| | Stored bytes | Save p50, ms | Gateway CPU per save, ms |
| --- | --- | --- | --- |
| fetch | 537, 535, 539 | 5.5, 5.5, 5.5 | 4.1, 3.6, 3.7 |
| no fetch | 16,787, 17,249, 17,226 | 4.4, 4.9, 7.9 | 3.0, 3.0, 4.1 |

In the two quieter pairs the fetch costs 0.6 to 1.1 ms for a thirtieth of the bytes, so it is on. The CPU
figures are those of an almost idle process, and say little about the cost under load. The 5 ms wait and
the 16 KiB threshold are judgements; they were not measured across machines.

## Costs

- The first save of a file, and every thirteenth, is whole. A night that edits each file only a few times gains less.
- A file may depend on records in up to 13 shards, and is unreadable while any of those is entirely down.
- Log servers do not decode content, so a broken writer can store a delta that nobody can read, just as it can
  store a wrong hash. Readers refuse such a file, and never use it as a base.
