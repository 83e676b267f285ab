# Seven compressed nights

`scripts/bench_nights.py` runs seven nights of 8 million changes on capped disks, with an S3 archive and a retention of two nights, and verifies each night.
Every stored change verified. Resident memory, restarts and builds at the head met the limit of a fifth from the third night to the seventh.
**Latency and the archive's size missed it, and three nights stored fewer than 8 million changes.** The runs also led to one change: a job uploads on up to four goroutines.

## Method

One machine runs 3 log servers, 4 indexers in two groups, 2 resolvers, 3 sequencers, 2 aggregators, a gateway, SeaweedFS and both generators, on 14 of its 32 cores.
Other work used the other cores and the same disk, and the hypervisor withheld about one of the 14.

| Part | Real night | Here |
| --- | --- | --- |
| Changes | 576 million in 8 hours | 8.14 million in 255 s |
| A save | edits of 3.7 KB in a log server's file | 315 bytes, a twelfth: 98% replace one file of 128 bytes, and 2% are the fleet profile's edits, deletions and renames |
| Tree | 2 million files | 240,000 |
| New agent names | a million | 141,000 |
| Day | 24 hours | 330 to 400 s: the load and its verification. The retention was 620 s. |
| Hourly restore point, checkpoint interval | 1 hour, 20 s | 12.9 s, 4.3 s |
| Disks | | ext4 on loop devices: 1,536 MiB for a log server, 768 for an indexer, 1,024 for a resolver and 512 for a sequencer |

After each night the script times builds of 50,000 files, and kills and restarts one node of each storing role. Memory is that of the other nodes, because a restart would hide a leak.
`cutlog verify --after` then replays the night against both generators' records, from the position at which the last replay ended.

## Results

One run of 41 minutes, with 48.3 million changes and 855,000 names. It was not clean:

- **I ran tests on the same cores** during nights 1, 2, 4, 5 and 6, and the first 40 s of night 3. Night 7 had none.
- In night 2 every flush on the machine took seconds (p99 4 to 16 s), and saves nearly stopped. That ended at about the time when I stopped some starved tests of low priority.
  They probably held locks of the shared file system; I did not prove it.
- The retention had removed nothing after 1,100 s. Its clock loses up to a minute at each election, which is negligible in real days but not in these.
  So I also ran `gc --before` by hand: in nights 4, 5 and 6 for what was two nights old, and after night 7's load for all but nights 6 and 7.

|  | night 1 | night 2 | night 3 | night 4 | night 5 | night 6 | night 7 | 7 / 3 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| new names | 141,242 | 47,965 | 141,585 | 141,325 | 139,950 | 102,415 | 140,153 | 0.99 |
| failed saves | 0 | 5,905,540 | 0 | 0 | 691,543 | 2,456,202 | 0 |  |
| failed reads | 0 | 3,024 | 0 | 0 | 0 | 11,037 | 0 |  |
| stolen cores | 1.09 | 1.33 | 1.17 | 0.643 | 0.383 | 0.964 | 0.727 | 0.62 |
| elections | 3 | 0 | 4 | 7 | 7 | 14 | 9 | 2.25 |
| server CPU µs for each save | 261 | 724 | 274 | 284 | 295 | 387 | 291 | 1.06 |
| save to outcome p50 ms | 475 | 7,012 | 356 | 1,032 | 6,816 | 1,851 | 868 | 2.44 |
| save to outcome p99 ms | 3,211 | 224,395 | 1,884 | 16,384 | 38,797 | 112,198 | 8,782 | 4.66 |
| read, edit and save p99 ms | 827 | 232,784 | 852 | 852 | 1,212 | 95,420 | 877 | 1.03 |
| gateway resident MiB | 41.1 | 53.5 | 54.7 | 54.8 | 54.9 | 55.4 | 56 | 1.02 |
| sequencer resident MiB | 321 | 386 | 426 | 446 | 440 | 436 | 469 | 1.10 |
| indexer resident MiB | 1,268 | 975 | 1,405 | 1,490 | 1,428 | 1,646 | 1,647 | 1.17 |
| resolver resident MiB | 650 | 711 | 774 | 781 | 837 | 819 | 830 | 1.07 |
| aggregator resident MiB | 79.9 | 65.9 | 83.4 | 79.5 | 77.8 | 74.5 | 82.9 | 0.99 |
| logserver resident MiB | 322 | 765 | 460 | 491 | 579 | 515 | 503 | 1.09 |
| sequencer live heap MiB | 122 | 73.2 | 119 | 144 | 125 | 108 | 124 | 1.04 |
| indexer live heap MiB | 238 | 235 | 248 | 520 | 263 | 321 | 563 | 2.27 |
| resolver live heap MiB | 290 | 307 | 308 | 373 | 311 | 349 | 332 | 1.08 |
| logserver live heap MiB | 84.5 | 53 | 155 | 86.5 | 121 | 90.8 | 145 | 0.94 |
| build at the head s | 1.01 | 0.889 | 0.956 | 1.11 | 0.931 | 1.03 | 0.744 | 0.78 |
| build at the night's start s | 0.928 | 0.797 | 0.957 | 1.64 | 4.67 | 42.1 | 4.51 | 4.71 |
| sequencer restart s | 2.59 | 1.29 | 1.81 | 3.19 | 2.07 | 1.14 | 1.34 | 0.74 |
| indexer restart s | 0.219 | 0.233 | 0.683 | 0.223 | 0.251 | 0.184 | 0.403 | 0.59 |
| resolver restart s | 0.488 | 0.986 | 0.992 | 0.69 | 0.58 | 2.04 | 0.592 | 0.60 |
| logserver restart s | 0.417 | 0.174 | 0.374 | 0.402 | 0.679 | 0.205 | 0.308 | 0.82 |
| changes | 8,144,666 | 2,514,448 | 8,150,068 | 8,148,434 | 7,458,819 | 5,686,724 | 8,149,141 | 1.00 |
| verification s | 49.6 | 17.2 | 47.5 | 58.8 | 52.4 | 40.6 | 58.1 | 1.22 |
| oldest position | 0 | 0 | 0 | 9,369,020 | 10,660,075 | 18,810,143 | 34,417,396 |  |
| uploaded bytes for each save | 855 | 1,180 | 865 | 1,455 | 1,062 | 1,767 | 1,225 | 1.42 |
| archive MiB | 6,047 | 7,558 | 11,696 | 21,925 | 18,263 | 15,547 | 17,146 | 1.47 |
| peak sequencer disk % | 33.2 | 36.6 | 53.3 | 52.1 | 43.2 | 50.1 | 42.5 | 0.80 |
| peak indexer resident MiB | 1,595 | 1,663 | 1,713 | 2,233 | 1,978 | 2,002 | 2,348 | 1.37 |
| peak indexer disk % | 53.9 | 55.7 | 57.9 | 72.2 | 55.8 | 73.8 | 56 | 0.97 |
| peak resolver disk % | 50.7 | 51.1 | 50.4 | 85.9 | 50.4 | 89.1 | 50.5 | 1.00 |
| peak logserver disk % | 51.2 | 53 | 51.7 | 94.4 | 76.4 | 97.2 | 51.8 | 1.00 |
| peak archive MiB | 6,296 | 7,593 | 11,827 | 21,925 | 21,741 | 26,069 | 22,667 | 1.92 |
| peak checkpoint lag s | 19 | 74 | 13 | 180 | 66 | 210 | 105 | 8.08 |
| peak S3 server's disk MiB | 6,746 | 8,025 | 12,763 | 22,701 | 23,063 | 28,004 | 24,049 | 1.88 |
| logserver turnovers so far | 1.35 | 2.15 | 3.97 | 6.36 | 7.76 | 9.54 | 10.9 | |
| indexer turnovers so far | 1.15 | 1.53 | 3.14 | 4.7 | 5.71 | 6.8 | 8.13 | |
| resolver turnovers so far | 1.1 | 1.62 | 3.1 | 4.64 | 6.09 | 7.19 | 8.71 | |
| sequencer turnovers so far | 0.519 | 0.718 | 1.73 | 2.7 | 3.25 | 4 | 4.68 | |

Memory is the median, over the night's load, of a role's largest process. A turnover is a disk's size in freed space, which the sampling underestimates.

| Further measure | Result | Target |
| --- | --- | --- |
| Turnovers of a log server, indexer, resolver and sequencer | 10.9, 8.1, 8.7 and 4.7; the log servers were full in night 6 | 5, and none fills |
| Resident memory at 30 against 5 million changes | indexer 1.14, resolver 1.27, sequencer 1.30, gateway 1.31, log server 1.42, aggregator 0.95 | 1.2 |
| The same at 45 against 30 million | 0.95 to 1.11 | |
| p99 at 30 against 5 million changes | not comparable: the cores were saturated | 1.2 |
| All resolvers, or all indexers, are emptied and serve again | 1.6 s, 1.4 s | 30 s |
| A build of 50,000 files at the start of the night, nights 5 to 7 | 4.7, 42 and 4.5 s; I did not profile the 42 s | 5 s from the archive |
| The archive after `gc --now`, with 13.8 million changes | 6,231 MiB, or 470 bytes for each change | |
| A restore from S3, until the first save | 120.3 s | 120 s, for 2 million files |

Memory at 5 million changes is from before night 2's overload, and every role but the indexer had its step by night 3. I did not profile that step.
The restore copied for 20 s and then pinned its source. It took another 87 s to write the three sequencers' states, one after another, with 855,000 names each. The disk was heavily loaded then, and I have no profile of that part.
Its progress line counted 6.4 GB copied of a total of 5.4. The restored cluster then verified all 13.8 million retained changes against the records.

## Misses

**Latency.** The 14 cores were 96 to 99% busy: in night 3 the servers used 8.6, the generators 3.0, and SeaweedFS and the hypervisor most of the rest. So latency is a queue, and small additions of work multiply it.
The servers' CPU for each save grew by only 6% from night 3 to night 7, and half of that growth or more is the indexers'. This run cannot say whether latency grows with the history on a cluster with spare capacity.

| Median of each second's p99, ms, in fifths of the night | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| night 3 | 352 | 508 | 688 | 1,016 | 1,507 |
| night 7 | 492 | 1,212 | 2,163 | 4,719 | 8,651 |

Latency rises within each night, and so does the number of open agents. That is a flaw of the load: an agent that shares a Go client is never closed when the generator replaces it.
The live segments therefore reached 128,000 late in night 4, against the campaign's 4,000.

**`status` causes elections at that size.** Late in nights 4 and 6, leaders changed every 7 s, at the times of the script's status queries.
`describeDegradedSegments` and `describeWaitingLogs` scanned all live segments under the leader's mutex. A profile gives tens of milliseconds of CPU for a query, and on busy cores that can exceed the election timeout of 130 ms. [The fix](bugs/status-caused-elections.md) came after these nights.

**Collections delay checkpoints.** A job uploads its layers and then does a step of the collection, on one goroutine. With that, the lag reached 50 to 65 s instead of 14.
Each election then discarded the attempt, so in nights 4 and 6 no checkpoint committed for over 200 s. The log servers reached 94% and 97%, and in night 6 refused saves until the next commit. No acknowledged save was lost.
In the profiles of those periods the indexers mostly repeat `uploadLayers` (37% and 46% of their CPU). After the job timeout both members of a group do it.

**The archive's size** is not comparable between nights 3 and 7. Night 3 ended with the 18.8 million changes of a short history, no collection and 650 bytes for each change.
Restore points keep a further day, and discarded attempts stay until two later checkpoints: that is the peak of 26,069 MiB. From night 4 on, the size at a night's end did not grow.

**An indexer's live heap** doubled in nights 4 and 7, when a long job was running at the time of the sample. A heap profile of night 7 has 89 MB in that job's packs, and explains only a part. In nights 5 and 6 it was 263 and 321 MiB.

## A smaller run on a quiet machine

To separate growth from saturation, commit 0b539f4c ran seven nights of 2.24 million changes at the same rate, alone on 32 cores:
`--changes 2200000 --names 40000 --night-seconds 70 --day-seconds 100 --disk-scale 0.6`. Every night verified. There was no failed save and no election, and the retention ran by itself.
A timeout ended the script after the seventh night, so it has no restore. The host took 2 cores in nights 6 and 7, and none before.

| | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 7 / 3 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| save to outcome p50, ms | 18.7 | 19.7 | 19.2 | 19.5 | 19.7 | 22.8 | 22.3 | 1.16 |
| save to outcome p99, ms | 54 | 90 | 104 | 126 | 221 | 244 | 199 | **1.90** |
| server CPU for each save, µs | 204 | 253 | 247 | 259 | 259 | 286 | 273 | 1.11 |
| indexer resident, MiB | 940 | 1,138 | 1,220 | 1,465 | 1,563 | 1,690 | 1,849 | **1.52** |
| indexer live heap, MiB | 202 | 212 | 208 | 182 | 33 | 222 | 194 | 0.93 |
| resolver resident, MiB | 563 | 638 | 665 | 719 | 745 | 754 | 740 | 1.11 |
| sequencer resident, MiB | 236 | 290 | 320 | 312 | 316 | 306 | 320 | 1.00 |
| log server resident, MiB | 177 | 228 | 255 | 265 | 262 | 261 | 272 | 1.07 |
| build at the head, s | 0.44 | 0.49 | 0.43 | 0.43 | 0.50 | 0.59 | 0.54 | **1.26** |
| slowest role's restart, s | 0.65 | 0.82 | 0.93 | 1.10 | 0.84 | 1.08 | 1.20 | **1.29** |
| archive, MiB | 2,228 | 3,336 | 4,347 | 7,039 | 7,709 | 7,622 | 7,235 | **1.66** |
| uploaded bytes for each save | 1,078 | 1,087 | 1,095 | 1,867 | 2,199 | 2,034 | 1,933 | 1.76 |
| peak checkpoint lag, s | 3 | 2 | 2 | 8 | 9 | 10 | 12 | |

Collections began in night 4. The archive's size and the p99 each rose with them, and did not rise after night 5. No disk passed 65%.
**An indexer's resident memory rose in every night, while its live heap did not.** The larger run shows the same, more slowly. This run kept no profile, so neither that nor the p99 is explained.

## Estimates for nights of 576 million changes

These multiply the measured bytes for each change. **None was measured at that size.**

| Size | Here, for each change | Estimate with these changes | Estimate with the campaign's edits of 3.7 KB |
| --- | --- | --- | --- |
| Log records of a night, one replica | 315 B | 180 GB | 2.1 TB |
| Disk writes of a night: a resolver, a sequencer | 220 B, 80 B | 125 GB, 45 GB | the same |
| Disk writes of a night: one member of every group | 420 B | 240 GB | at least 2.2 TB |
| Uploads of a night, without and with collections | 860 B, 1,230 B | 0.5 TB, 0.7 TB | at least 2.4 TB |
| The archive, with two nights and a day of restore points | 2.2 KB for each change of one night | 1.3 TB | at least 7 TB |

The capped disks and the memory do not depend on a night's length. A sequencer's store grows with the names; it stayed below 54% of 512 MiB.

## Checkpoints fell behind

In the first full run, with one group at 30,000 saves/s, the archive's lag grew from checkpoint to checkpoint: 9, 15, 25, 48, 56 and over 77 s. After four minutes the log servers were full, and refused saves for a minute.
An attempt uploads what arrived during the last one, so the lag diverges as soon as a job is slower than the saves. The job was one goroutine, which encoded 16 tables, waited for the log servers and uploaded, one after another.
Without load it archived about 60,000 changes/s.

A job now divides its slots among up to four goroutines, one for each four processors. A machine with fewer than eight is unchanged.
With that and two groups, the lag stayed between 4 and 14 s. **The two changes were not measured apart.**

**A mistake.** The first version set each goroutine's slots in a copy of the job, but that field is behind an embedded pointer. All goroutines uploaded the same third of the slots, and the checkpoints committed.
A run of five minutes looked healthy, with plausible sizes, because it had not read the archive yet. The model test failed at once. Nothing but such tests checks that a job's tables cover its slots.

The rehearsals also found that [each election reset the archive's lag](bugs/election-reset-archive-lag.md).
