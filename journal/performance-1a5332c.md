# The one-machine figures of 1a5332c

These were the three performance pages before the call layer and the read tier. [one-machine.md](one-machine.md) has the runs that replaced them.

## Performance of saves

See also [reads and isolation](earlier-figures/reads.md), [faults](earlier-figures/faults.md), [checkouts and git](earlier-figures/checkouts.md) and [many machines](scale-f114ce4.md).

Unless noted, the figures are from one Firecracker virtual machine that ran nothing else: 32 AMD EPYC cores, 125 GB, one virtio disk with ext4, loopback without TLS. The default `cutlog dev` cluster
has cores 0 to 15 and the load generator the rest. Three figures in a cell are three rounds, in which cutlog alternated with the peers. Every cutlog run verified.

```sh
taskset -c 0-15 cutlog dev --data-dir DIRECTORY &
taskset -c 16-31 cutlog bench --agents 4000 --files 200000 --preload-file-size 64 --file-size 4096 --rate 200000 --duration 5s
```

The host's other tenants took at most 0.7 cores (*steal*) in rounds 1 and 3, and up to 2.6 in round 2. 28 GiB of memory had been touched beforehand. **Latency depends on both.**
With 4 cores stolen the p99 at 20,000 saves/s was 40 to 45 ms, and with 8 or more the cluster completed under 100,000 saves/s ([runs](save-path.md#stolen-cores)).

### Throughput beside etcd and PostgreSQL

![p99 latency against offered load](latency.svg)

Each point is a run, and the lines join the medians. An earlier `scripts/plot_latency.py` drew [latency.csv](latency.csv).
The baseline is [the first complete version](baseline.md), measured on another virtual machine of the same type.

The table has the highest tested rate with a p99 of at most 100 ms, in runs of 5 s. The goals, ten times the best peer's rate at a tenth of its CPU, are **not met**.

| | Round 1 | Round 2 | Round 3 |
| --- | --- | --- | --- |
| cutlog, saves offered and completed per second (p99, ms) | 220,000 (43) | 210,000 (95) | 220,000 (91) |
| **cutlog**, applied/s; the others lost a conflict | **184,100** | **160,300** | **167,100** |
| PostgreSQL 18, commits/s | 23,700 | none: 134 ms at 4,000/s | 23,800 |
| etcd 3.7.4, commits/s | 11,900 | 11,900 | 12,000 |
| **Applied over PostgreSQL's 23,800** | **7.7** | **6.7** | **7.0** |
| Server CPU, µs: cutlog per save (per applied save) | 56 (66) | 56 (73) | 55 (72) |
| Server CPU, µs per commit: PostgreSQL, etcd | 370, 808 | none, 864 | 361, 832 |

220,000/s was the highest rate offered. At 230,000/s, three earlier runs had a p99 of 145 to 258 ms.

The peers ran as three-node clusters with fsync on, on the same cores and disk; PostgreSQL had a primary and a quorum of one of two standbys. An open-loop generator sent
compare-and-set writes from 4,000 agents, over the same number of keys with the same skew, in steps of 4,000/s. Their values had 1,300 bytes, about the size of 4 KiB compressed,
which is their better result. Their stored data was not verified.

#### Longer runs

The rates above need a disk that takes 1,300 MB/s, and this one does so only for a while. These are runs of the first release, of 30 s at 120,000/s, which write 23 GB:

| Virtual machine | p99, ms | Cause of the slow runs |
| --- | --- | --- |
| a second, shared with other jobs | 152, 30, 35 | a stall in the first 3 s |
| the one above | 20, 2,130, 1,917 | not recorded |
| a third, with untouched memory and up to 5 cores stolen | 3,146, 4,391, 3,572 | after 21 s, a disk write took 4 to 8 ms instead of 0.4, and the disk gave 430 to 550 MB/s |

At 500 MB/s the limit is about 80,000 saves/s. On a fourth machine, 45 s at that rate had a p99 of 279, 29 and 18 ms, and 60 s at 60,000/s had 137, 20 and 15 ms;
the two slow runs had 1.3 and 3.7 cores stolen. Each log server keeps at most 2 GiB of its appends in the page cache.

### Latency

Save-to-outcome p99 in milliseconds. The steady runs use `--rate 20000 --duration 5s`, and the bursts add `--burst-rate 60000 --burst-duration 5s` to a 7 s run.

| Flush | Load | Goal | p99 |
| --- | --- | --- | --- |
| native | 20,000/s | 10 | 6.5, 7.8, 6.8 |
| native | burst | 25 | 9.9, 12.8, 10.8 |
| `--flush-latency 4ms` | 20,000/s | 25 | 20.0, 21.0, 20.5 |
| `--flush-latency 4ms` | burst | 40 | 24.3, 25.3, 24.8 |

#### 4,000 agents with their own connections

These runs add `--connections per-agent`, have a burst of 60,000/s for 4 s, and pin nothing. The Go agents are two processes (`--workers 2`, `GOMAXPROCS=8`), because they need
16,000 to 20,000 file descriptors. HTTP (`--interface http`, `GOMAXPROCS=10`) has one gateway.

| Interface | Goal | p99 in the burst | CPU per save, µs: servers, agents |
| --- | --- | --- | --- |
| Go client | 100 | 24, 32, 34 | 278, 203 |
| HTTP | 100 | 42, 55, 37 | 352, 119 |

Both keep 24 of the 32 cores busy. With 8 to 10 cores stolen, both fell seconds behind.

### Disk

Edits of about 1 KB to real source files of 52 KB take **1,875 bytes per save and replica** (goal: 3,000), through Go and through HTTP. That is a log server's whole directory after
52 versions of each of 20 files: `go test ./test/saves -run SmallEdits -v`. [Indexers and sequencers](scale-f114ce4.md#a-long-history) add to that.

### Distance to the roofline

At 220,000 saves/s of 4 KiB, in round 1:

| Resource | Work per save | Limit | Used |
| --- | --- | --- | --- |
| Disk | 6.0 KB: three records, two indexes, three Raft logs | about 1,370 MB/s, or 228,000 saves/s | 96% |
| Generator CPU | 64 µs | 16 cores, or 250,000 saves/s | 88% |
| Server CPU | 56 µs, about 80% of it in log servers and indexers | 16 cores, or 285,000 saves/s | 76% |
| Flushes | two in series, a log server's and a sequencer's | about 0.8 ms, or 8 ms on the slow disk | median outcome at 20,000/s: 4.2 and 16 ms |

Ten times the best peer is 238,000 applied saves/s, which is above this disk's limit even without a conflict. [journal/save-path.md](save-path.md) has the profiles.

## Waits during faults

```sh
go test ./test/faults -run '^$' -bench FaultTable -benchtime 1x -count 3 -timeout 1h -cpu 10
# add -rate 60000 for the burst, and -connections per-agent for the gateway's rows
```

Each fault gets a new `cutlog dev` cluster with two gateways, and 4,000 agents that save 4 KiB files. The fault lasts 2 s, and then the node resumes or restarts.
Cluster and load generator share a 32-core AMD EPYC virtual machine with one virtual disk, which ran nothing else. There is no TLS, and every history was verified.
At 20,000 saves/s, the rows with Go agents are from commit 060b720, without `-cpu`. The gateway's rows are from 0817abf, and the others from fc854cd.

A figure is the **longest** wait, in milliseconds, of any save that was due during the fault or in the 3 s after it. Each cell has three runs.

### At 20,000 saves/s

| Node | Fault | Acknowledgement | Outcome | Target |
| --- | --- | --- | --- | --- |
| Log server | pause | 11, 11, 8 | 14, 12, 12 | 50, 50 |
| | kill | 12, 10, 10 | 22, 15, 15 | |
| | flushes take 400 ms | 10, 10, 14 | 13, 15, 16 | |
| Aggregator | pause | 13, 11, 13 | 16, 13, 19 | 50, 250 |
| | kill | 7, 13, 18 | 14, 16, 22 | |
| Indexer | pause | 9, 10, 10 | 108, 11, 109 | 50, 250 |
| | kill | 11, 9, 20 | 15, 107, 108 | |
| Sequencer leader | pause | 7, 9, 11 | 152, 158, 158 | 50, 400 |
| | kill | 7, 7, 10 | 33, 29, 23 | |
| | flushes take 400 ms | 7, 9, 10 | 147, 140, 149 | |
| Sequencer follower | kill | 16, 13, 13 | 16, 21, 16 | 50, 400 |
| Gateway, with HTTP agents | pause | 406, 424, 399 | the same | 500, 500 |
| | kill | 118, 137, 126 | the same | |

Before the fault, the longest outcome took 8 to 18 ms, and 18 to 32 ms over HTTP.

### At 60,000 saves/s

The burst's rate is held for the whole run. Misses are bold.

| Node | Fault | Acknowledgement | Outcome | Target |
| --- | --- | --- | --- | --- |
| Log server | pause | 18, 13, 18 | 22, 17, 24 | 50, 50 |
| | kill | 32, **106**, 21 | 42, **186**, 29 | |
| | flushes take 400 ms | 21, **56**, 15 | 30, **67**, 22 | |
| Aggregator | pause | 18, 34, 15 | 25, 42, 21 | 50, 250 |
| | kill | 14, **3,224**, 16 | 20, **3,254**, 20 | |
| Indexer | pause | 16, 20, 14 | 21, 118, 20 | 50, 250 |
| | kill | 15, 16, 15 | 108, 26, 107 | |
| Sequencer leader | pause | 17, 25, 15 | 178, 192, 185 | 50, 250 |
| | kill | 18, 43, 13 | 33, 55, 44 | |
| | flushes take 400 ms | 22, 24, 15 | 153, 176, 167 | |
| Sequencer follower | kill | 20, 22, 15 | 28, 31, 20 | 50, 400 |
| Gateway, with HTTP agents | pause | **610, 514, 523** | the same | 500, 500 |
| | kill | **668**, 384, 313 | the same | |

- The three misses with Go agents fell among four consecutive runs. The aggregator's two of those were 0.2 and 2.6 s behind before their faults, so the machine's shared disk is the [suspect](fault-stalls.md#the-final-runs).
- A paused gateway misses its target because HTTP saves take 24 of the 32 cores, which leaves too few for the backlog ([profile](gateway-failover.md#in-the-burst)). At 40,000 saves/s it takes 438 to 469 ms.
  The host stole 1.4 and 2.6 cores in the gateway's first runs.

### What sets each wait

| Fault | Mechanism |
| --- | --- |
| Indexer | A client subscribes to a second indexer after 100 ms. The agents share one client, which uses the failed indexer in about half of the runs. |
| Paused leader | The first follower campaigns after 130 ms of silence. A kill breaks the connection, so nobody waits for that. |
| Paused gateway | The generator's client needs about 240 ms to notice. The rest is the takeover of 2,000 logs and each agent's queue ([journal](gateway-failover.md)). |

### On separate machines

One verified run of commit 0952ecf, with TLS: six machines of 2 cores ran 9 log servers and 5 sequencers, under 2,000 Go and 200 HTTP saves/s. No save was refused.
[scale-f114ce4.md](scale-f114ce4.md#faults) has faults with 300 log servers.

| Fault | Longest acknowledgement | Longest outcome |
| --- | --- | --- |
| One machine loses power | 48 ms | 249 ms |
| A majority loses power, for about 10 s | | 11.2 s |
| All lose power, and restart | | 7.5 s |
| A partition | 97 ms | 473 ms |
| A one-way partition | 120 ms | 201 ms |
| Clocks are set apart by 50 ms, and by minutes | 215 ms | 294 ms |
| A machine is destroyed and replaced | 57 ms | 207 ms |
| A machine's disk fills (another run, 400 saves/s of 100 KB) | | 54 ms |

## Reads, isolation and interfaces

Figures are from a 32-core AMD EPYC virtual machine with 125 GiB and one virtual disk, which ran nothing else; its host took up to 3 cores for seconds at a time. The cluster is the default
`cutlog dev`, without TLS. Every run's history was verified. Where a cell has three figures, they are three runs.

### Reads and side loads beside 20,000 saves/s

```sh
go build -o cutlog ./cmd/cutlog && DURATION_SECONDS=5 scripts/bench-isolation.sh ./cutlog
```

4,000 agents save 4 KiB files in a tree of 200,000. The servers have 16 cores, the agents 6, and the side load is a process of its own on the other 10.
Readers have no content cache, but the servers' files fit in the page cache, and the history is under 1.5 million changes.

| Read | Target | Measured |
| --- | --- | --- |
| One build lists and reads 50,000 files at a past position, median | 1 s | 186, 182, 176 ms |
| The same, slowest | 1 s | 205, 205, 201 ms |
| 200 such builds at once, stopped after 8 s | 200,000 files/s | 292,000, 297,000, 302,000 |
| Point reads at any position, 2,000 a second, p99 | 5 ms | 2.1, 3.2, 3.3 ms |
| A follower that starts at position 1 | | 301,000, 306,000, 318,000 changes/s |

The target for the other agents is that their p99 at most doubles. Their p99 without a side load varies with the host, so
every ratio compares the outcome p99 with the lowest of the three, 7.3 ms.

| Side load | Acknowledgement p99, ms | Outcome p99, ms | Ratio | Longest outcome, ms |
| --- | --- | --- | --- | --- |
| None | 4.1, 3.4, 8.1 | 8.8, 7.3, 14.1 | | 32 |
| Point reads | 3.2, 5.0, 5.5 | 6.9, 9.5, 9.7 | 0.9, 1.3, 1.3 | 15 |
| One build after another | 8.6, 8.1, 7.7 | 14.0, 12.9, 12.5 | 1.9, 1.8, 1.7 | 21 |
| 200 builds | 7.9, 7.8, 7.6 | 13.1, 12.3, 12.2 | 1.8, 1.7, 1.7 | 22 |
| The follower | 3.5, 4.4, 3.0 | 8.7, 9.1, 8.1 | 1.2, 1.2, 1.1 | 15 |
| 5,000 saves/s to one file | 3.4, 3.9, 3.8 | 7.7, 8.6, 7.7 | 1.1, 1.2, 1.1 | 17 |
| A 100 MiB save every 2 s | 4.5, 5.0, 6.9 | 10.0, 9.7, 13.4 | 1.4, 1.3, 1.8 | 30 |
| The same, from the agents' own process | 4.5, 4.8, 5.4 | 12.8, 10.4, 11.8 | 1.8, 1.4, 1.6 | 34 |

Beside builds the acknowledgement p99 slightly more than doubles, although the outcome p99 does not.

#### The largest change and an import

```sh
DURATION_SECONDS=5 scripts/bench-isolation.sh ./cutlog alone large-change alone import
```

Nine runs, while other jobs shared the machine. A ratio compares the outcome p99 with the lower of its run's two without a side load.
Stolen cores flatten the ratios, so the runs are sorted by the most that a case of theirs lost.

| Cores that the host took | 0.3 | 0.4 | 0.6 | 0.8 | 0.8 | 1.8 | 2.5 | 4.3 | 4.9 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| No side load: outcome p99, ms | 7.7 | 7.2 | 9.0 | 7.7 | 8.6 | 11.1 | 12.2 | 18.2 | 25.6 |
| A change of 100,000 files every 2 s: p99, ms | 12.7 | 11.8 | 12.5 | 14.5 | 14.2 | 14.5 | 15.1 | 25.3 | 27.6 |
| Ratio | 1.6 | 1.6 | 1.4 | 1.9 | 1.7 | 1.3 | 1.2 | 1.4 | 1.1 |
| Longest outcome, ms | 23 | 16 | 17 | 19 | 23 | 35 | 24 | 34 | 50 |
| An import of Go's source tree, repeated: p99, ms | 10.0 | 9.7 | 10.2 | 12.4 | 9.0 | 10.4 | 16.6 | 22.8 | 19.5 |
| Ratio | 1.3 | 1.3 | 1.1 | 1.6 | 1.0 | 0.9 | 1.4 | 1.3 | 0.8 |

- **The largest change** delays every later outcome by the 4 to 8 ms that an indexer takes to apply it. It edits existing files; creating as many takes 10 to 13 ms.
- **The import** comes closest to the target when it follows seven cases alone, as the index passes 2^20 positions: 15.9, 14.5 and 16.4 ms, or 1.8, 1.7 and 1.95 times the lowest of the seven.
  The acknowledgement p99, 10 to 11 ms, then more than doubles.

[The journal](isolation.md) has the profiles.

### A long history

[scale-f114ce4.md](scale-f114ce4.md#a-long-history) compares 10 and 101 million changes. A log server's first read of a record takes 8 to 10 µs among 3 million records and 15 to 16 µs among 33 million, where its index exceeds the cache.
Reads that are mostly repeated take 4 to 5 and 6 to 7 µs, and a read from this disk 60 to 70 µs. [The journal](long-history.md) has the method.

### Each feature in each interface

```sh
go test ./test/interfaces -run '^$' -bench . -benchtime 1x
```

Milliseconds on an idle cluster, from one run: the median of 21 calls for a small input, and of 3 for a large one. Files are 4 KiB of generated source.

| Feature | Go | HTTP | Python | CLI |
| --- | --- | --- | --- | --- |
| head | 1.0 | 1.3 | 1.5 | 15 |
| status | 0.6 | 1.0 | 1.0 | 15 |
| set a tag | 1.2 | 1.7 | 1.8 | 17 |
| query an outcome | 0.5 | 0.9 | 1.0 | 15 |
| read 4 KiB | 1.6 | 1.6 | 1.5 | 17 |
| read 100 MiB | 281 | 331 | 357 | 299 |
| list 50 files | 0.6 | 1.9 | 3.7 | 17 |
| list 50,000 files | 84 | 127 | 457 | 111 |
| read 50 files | 2.5 | 2.3 | 3.0 | 19 |
| read 50,000 files | 149 | 253 | 259 | 277 |
| diff over 50 changes | 1.2 | 2.8 | 3.6 | 32 |
| diff over 50,000 changes | 109 | 108 | 336 | 998 |
| history of 50 changes | 0.7 | 1.5 | 2.8 | 17 |
| history of 50,000 changes | 143 | 220 | 1,026 | 209 |
| save 4 KiB | 2.2 | 2.5 | 2.8 | 26 |
| save 100 MiB | 694 | 1,206 | 2,085 | 1,225 |
| save 10,000 files in one change | 349 | 598 | 966 | see [checkouts](../docs/checkouts.md) |

- The HTTP column neither builds nor parses JSON. It and Python can hit the gateway's content cache; Go and the CLI read without one.
- Each CLI figure includes starting the process and connecting, about 15 ms. `cutlog put` also opens and releases its agent.
- `cutlog diff` reads both versions of each file and prints patches. The other three return only entries.
