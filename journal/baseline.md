# The baseline: commit a377117

The main job ran end to end on this commit, before any tuning of the whole cluster. Later versions are timed alternately with it.

```sh
cutlog dev --data-dir DIRECTORY          # and again with --flush-latency 4ms
cutlog bench --agents 4000 --rate 20000 --files 2000000 --duration 60s --burst-rate 60000 --file-size 4096 --preload-file-size 256
```

One run each, on a 32-core AMD EPYC virtual machine with one virtio disk, with nothing pinned. Saves have 4 KiB; the two million preloaded
files have 256 bytes, to spare the disk. Other jobs were compiling and testing on the machine, at a load average of 17 and 30 when the runs began.
Both runs verified, and no save was refused or unanswered.

| Flush | Acknowledgement p50, p99 | Outcome p50, p99, maximum | Outcome p99 in the burst | Server CPU per save |
| --- | --- | --- | --- | --- |
| native | 7.0, 188 ms | 13.7, 242, 479 ms | 274 ms | 294 µs |
| 4 ms | 8.8, 25 ms | 19.2, 42, 220 ms | 43 ms | 222 µs |

Both are under the required p99 of 1 s. That the slower disk looks better is the other jobs' doing: in the first run the load generator
itself was 83 ms late at p99, and in the second 3 ms. [save-path.md](save-path.md) times this commit again on a quieter machine.
