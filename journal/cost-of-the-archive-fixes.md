# What the fixes of the archive, repair and `gc` cost a save

**Question.** The fixes after 112acfd3 add holds, proofs and checks to deletion and to checkpoints. Did they slow the campaign?

**Method.** 8% of the campaign's load ran on 12 indexers and 6 log servers, as processes with TLS on one quiet machine of 32 cores.
112acfd3 and a1578a00 ran alternately, three times each after one warm-up. Cells have the median and the range. No save failed, and each run's check passed.

| | 112acfd3 | a1578a00 |
| --- | --- | --- |
| 1,580 saves/s: save p50, ms | 24.3 (23.8 to 24.3) | 23.8 (23.8 to 24.1) |
| save p99, ms | 45.1 (44.0 to 46.6) | 44.0 (43.0 to 44.5) |
| servers' CPU for a save, µs | 1,879 (1,869 to 2,008) | 1,824 (1,769 to 1,840) |
| 4,770 saves/s: save p50, ms | 26.1 (25.6 to 26.4) | 25.6 (25.3 to 25.9) |
| save p99, ms | 80.9 (63.0 to 90.1) | 74.8 (67.6 to 79.9) |
| servers' CPU for a save, µs | 1,053 (1,039 to 1,084) | 999 (995 to 1,065) |
| whole run with start and stop, s | 38.6 (38.5 to 39.1) | 40.6 (39.3 to 40.9) |

**Result.** A save costs no more. The whole run takes 2 s longer. The likely cause is the checkpoint that a clean stop now writes, but that was not timed separately.

**Not measured.** The run has no fault, `gc`, import or mount. A data node's removal now reads the whole archive first, and that time is unknown for a large one.
