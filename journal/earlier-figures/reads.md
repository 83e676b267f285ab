# Reads beside saves

These figures are from earlier commits. [The manual](../../docs/performance.md) has the present ones.

```sh
go build -o cutlog ./cmd/cutlog
DURATION_SECONDS=3 scripts/bench-isolation.sh ./cutlog alone point-reads one-build many-builds large-change
```

4,000 agents make 20,000 saves/s of 4 KiB, in a tree of 200,000 files, on [one machine](one-machine.md). The servers have 16 cores, the agents 6, and the side load 10.
Readers have no content cache, and the servers' files fit in the page cache.

In four verified runs of b3ce0ac, a build of 50,000 files took a median of **0.60 to 0.76 s**, and at most 0.94 s. The agents' p99 beside it was 15 to 25 ms,
while the host stole 0.8 to 3.2 cores ([journal](../one-machine-b3ce0ac.md)). The table is one verified run on a quiet host, for the release 85212ec.

| Side load | Its result | Its target | The agents' outcome p99, ms | Longest, ms |
| --- | --- | --- | --- | --- |
| None | | | 10.0 | 18 |
| 2,000 point reads a second, at any position | p99 2.9 ms | 5 ms | 10.4 | 18 |
| One build of 50,000 files after another | median 0.67 s, slowest 0.81 s | 1 s | 12.5 | 17 |
| 200 such builds at once | 345,000 files/s | 200,000 | 16.1 | 24 |
| A change of 100,000 files every 2 s | 1.6 to 2.0 s each | | **96** | 121 |

The target for the agents is that their p99 at most doubles. The largest change **misses** it, because its rows precede every later outcome in the feed
([journal](../resolver-pipeline.md#what-got-worse-very-large-changes)).

The script has further cases. `go test ./test/interfaces -run '^$' -bench . -benchtime 1x` times each feature in each interface.

## Reads from the archive

```sh
python3 scripts/bench_old_reads.py ./cutlog --storage s3 --latency-ms 20
```

The script saves changes of 1 KiB to a tree of 50,000 files. It then empties all resolvers, and all indexers, and makes each read once, at an old position.
The table is in seconds, from one run of each column on 4 cores of a busy machine, which also ran SeaweedFS and the proxy that adds the latency.

| After 100,000 changes / a million | Directory | SeaweedFS | SeaweedFS, 20 ms for each request | Target |
| --- | --- | --- | --- | --- |
| Emptied resolvers serve again | 0.7 / 0.9 | 0.9 / 1.2 | 1.0 / 1.2 | 30 |
| Emptied indexers serve again | 0.08 / 0.09 | 0.11 / 0.18 | 0.4 / 0.8 | 30 |
| A build of 50,000 files | 1.2 / 1.5 | 1.5 / 3.5 | 1.9 / 3.3 | 5 |
| A receipt | under 0.01 / 0.01 | 0.01 / 0.06 | 0.08 / 0.35 | |
| `log` of a path with one change | under 0.01 | under 0.01 / 0.02 | under 0.01 / 0.07 | |
| `log` of an edited path, up to 100 changes | 0.01 / 0.05 | 0.02 / 0.39 | 0.09 / 1.1 | |
| `diff` of 1,000 positions | 0.05 / 0.18 | 0.07 / 0.25 | 0.18 / 0.12 | |
| `diff` of 40% of the history | 0.5 / 1.5 | 0.6 / 1.9 | 0.5 / 1.5 | |

For longer histories only requests have been counted: with a synthetic [catalog](../catalog.md) of 30 nights, an empty node finds a table with 4 requests and 12 KB ([journal](../catalog.md)).
