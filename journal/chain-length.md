# When an indexer stores a whole copy

## Problem

Writers send deltas, so a much-edited file's chain grows without end. A whole copy shortens it, but each member of the group must decode
the chain, hash the file and compress it. With the first limit, 32 deltas, that took about 1 ms a copy: half of the slot store's CPU for
ingestion, and more than all of its writing. I had expected disk space to be the cost that mattered.

## Measurements

`go test ./internal/server/indexer/slotstore -run NONE -bench Campaign -slots 1 -edits 200000`, without cgo and with `GOMAXPROCS=2`, with
the constants of `content.ExceedsChainLimit` changed. The edited files are Go source with a median of 16 KB and a mean of 55 KB; an edit has a
median of 200 bytes and a mean of 1 KB. Files below 8 KiB were saved whole. Reads name no cached version, which is the worst case for long chains.

Times are the range of three interleaved runs on a shared 32-core AMD EPYC with a load average of 75 to 250. The bytes hardly vary. The CPU
times are inflated but consistent. The read times are wall times, and show only the trend.

| Deltas, at most | Their bytes, at most | CPU a put, µs | Content on disk a put | Parts a read | Bytes a read | Read, µs | Read and decode, µs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 8 | the whole copy's, or 4 KiB | 112–117 | 4,368 | 3.6 | 19,600 | 23–29 | 224–284 |
| 16 | the same | 66–73 | 2,899 | 6.3 | 20,400 | 37–45 | 246–328 |
| 32 | the same | 44–49 | 2,150 | 9.3 | 21,600 | 39–71 | 313–457 |
| 64 | the same | 34–41 | 1,991 | 13 | 23,000 | 37–56 | 337–379 |
| **64** | **the whole copy's, or 16 KiB** | 28–31 | 1,926 | 17 | 24,300 | 41–63 | 319–521 |
| 128 | the same | 23–27 | 1,923 | 22 | 25,700 | 32–74 | 382–512 |
| 1,024 | the same | 26 | 1,942 | 24 | 26,700 | 38–67 | 435–556 |
| 128 | twice the whole copy's, or 16 KiB | 20–23 | 1,500 | 29 | 28,500 | 79–116 | 442–580 |

With edits of 1,000 bytes in files of 16 KiB, the limit in bytes decides:

| Limits | CPU a put, µs | Content on disk a put | Bytes a read | Read and decode, µs |
| --- | --- | --- | --- | --- |
| 32, 4 KiB | 51–57 | 1,535 | 10,900 | 145–158 |
| **64, 16 KiB** | 33–37 | 1,061 | 14,900 | 198–421 |

## Decision

64 deltas, and no copy for less than 16 KiB of them. An edit is ingested by two members and read once. So against 32 it saves the servers
about 30 µs, and sends 2.7 KB more. Going on to 128 would save another 9 µs and no disk space, while the reader copies the whole file once for each delta.

## Also tried

- **S2 in place of zstd for the copies.** 27–34 µs a put, which is no gain, because the larger copies cost as much to write as they save in compression.
  Reads grew from 24,300 to 31,000 bytes.
- **Deltas for files from 1 KiB, not 8 KiB.** Content on disk fell from 1,926 to 1,040 bytes a put, at the same CPU (29–34 µs). That is more than any chain limit gains.
- **Reusing the buffers of the intermediate versions.** 47–49 µs a put became 45–48, at 32 deltas. Kept.

## Finding the long chains

Shortening only on reads fails for an agent that keeps its file cached: no read sees the chain until a build does. Storing the depth with each
delta needs the base's record, a block read for each put. So the store counts deltas by path in a bounded hash table, and a background goroutine
reads a chain when the count says that it may be too long. The counts are lost in a restart; a read that meets a long chain reports it too.
