# Performance on one machine

These figures are from earlier commits. [The manual](../../docs/performance.md) has the present ones.

See also [reads](reads.md), [faults](faults.md), [checkouts and git](checkouts.md) and [many machines](campaign.md).

The machine is a virtual one that ran nothing else: 32 AMD EPYC cores, 125 GB and one disk. Unless noted, the default `cutlog dev` cluster has 16 cores and no TLS,
and the load generator has the other 16. Every run verified. Latency is from a save's intended time to its outcome. Several figures in a cell are several runs.
[The journal](../one-machine.md) has the profile of each miss, and the conditions of each run.

```sh
taskset -c 0-15 cutlog dev --data-dir DIRECTORY &
taskset -c 16-31 cutlog bench FLAGS
```

## Latest measurement

Three runs of b3ce0ac (cluster version 3), alternating with 85212ec, with the flags of the next sections. Latency needs a quiet host: in six earlier runs its other tenants
took 2 to 12 cores, and the p99 in the burst was 114 to 4,600 ms ([journal](../one-machine-b3ce0ac.md)).

| Measure | b3ce0ac | 85212ec |
| --- | --- | --- |
| p99 at 20,000 saves/s, ms | 8.3, 8.6, 8.2 | 18.4, 9.5, 9.1 |
| Servers' CPU for a save, µs | 321, 320, 330 | 424, 287, 286 |
| p99 in a burst of 60,000, ms | 52.7, 21.2, 20.5 | 73.7, 17.7, 21.0 |
| Edits applied a second, of 30,000 offered for 10 s | 29,200; 29,400; 29,500 | 29,100; 29,400; 29,400 |
| Their p99, ms | 120, 52, 54 | 154, 50, 50 |
| Servers' CPU for an edit, µs | 373, 374, 370 | 366, 358, 361 |

Cluster version 4 was measured at 20,000 saves/s, in the same way. Other tenants disturbed the first pair of runs.

| Measure | 8f4418f | f23ab09 |
| --- | --- | --- |
| p99, ms | 18.4, 10.5, 10.5 | 143, 10.5, 10.4 |
| Servers' CPU for a save, µs | 343, 335, 335 | 392, 332, 331 |

A part of the campaign load was measured likewise, on `cutlog dev` with 32 cores: `--profile campaign --agents 400 --rate 1500 --files 100000 --build-files 5000 --duration 24s`. Every run verified.

| Measure | 33efcea | f23ab09 |
| --- | --- | --- |
| p99 of a save at 1,500/s, before the burst, ms | 19.7, 20.7, 23.8 | 33.3, 21.0, 23.0 |
| p99 of a save in the burst of 4,500/s, ms | 39.9, 97.3, 133 | 154, 35.3, 145 |
| p99 of a read, ms | 14.3, 64.5, 100 | 115, 12.3, 84.0 |

The CPU of the same load was measured at 7966d89.

| Measure | 7966d89 | f23ab09 |
| --- | --- | --- |
| Servers' CPU for a save, ms | 1.98, 1.95, 1.91 | 2.01, 1.80, 1.82 |
| CPU seconds of the whole run, with the load generator | 294, 287, 304 | 363, 288, 292 |

The next three sections were measured on a quiet host, for the release 85212ec.

## Saves without reads

| Load | Flags | p99, ms | Server cores | Target |
| --- | --- | --- | --- | --- |
| 500/s | `--files 20000 --file-size 1000 --rate 500 --duration 5s` | 11.3, 10.9, 10.8 | 1.19, 1.12, 1.08 | 15 ms; 1 core, **missed** |
| 20,000/s | `--preload-file-size 64 --file-size 4096 --duration 4s` | 9.2, 9.9, 10.1 | 5.8, 5.9, 5.9 | 10 ms |
| A burst of 60,000/s | those, with `--duration 6s --burst-rate 60000 --burst-duration 3s` | 23.8, 22.8, 18.7 | | 25 ms |

## Edits

4,000 agents read a 16 KiB file, replace 1 KB and save it: `--clients 128 --files 100000 --file-size 16384 --edit-size 1000`. Latency includes the read.

| Offered/s | Duration | Applied/s | p99, ms | CPU for an edit, µs: servers | generator, with the library |
| --- | --- | --- | --- | --- | --- |
| 30,000 | 30 s | 29,300 | 52 | 373 | 447 |
| 35,000 | 6 s | 33,500 | 82 | 302 | 380 |
| 40,000 | 6 s | 22,800 | 3,700 | 352 | 483 |

The targets, 71,000 edits/s at 150 µs, are **missed**. The generator's cores limit the rate; the servers use 11 of theirs.

## The campaign load

`--profile campaign --burst-rate 0 --duration 8s`, in four processes with `--workers 4 --reader-workers 1` and `GOMAXPROCS=6`. The runs follow each other on a new tree of 2 million files.

| Offered/s | Outcomes/s | p99, ms: save | read | build |
| --- | --- | --- | --- | --- |
| 2,500 | 2,460 | 25 | 7 | 2,900 |
| 5,000 | 4,870 | 53 | 33 | 1,600 |
| 10,000 | 6,530 | 6,300 | 5,400 | 4,200 |

The target, 25 ms at 20,000/s, is **missed**. Agents, builds and followers take 2.2 ms of CPU for each save, so one machine cannot generate that load.

## Overload

These single, unverified runs, recorded in c53a612, shared the machine with other work, so rates vary by a third. They have TLS, 100 campaign agents, and four cores for the generator.
*Capacity* is the outcome rate in 12 s of a mild overload. Busy loops slow a role down until that generator can overload it.

```sh
BOTTLENECK=indexer BUSY_LOOPS=5 scripts/bench-overload.sh ./cutlog --interface go --agents 100 --files 50000 --build-files 500 --followers 2 \
  --rate 87 --burst-rate 7000 --burst-start 2s --burst-duration 60s --duration 62s --drain-timeout 1s --verify=false
```

| Interface | Bottleneck | Capacity | Offered/s, for 60 s | Outcomes/s | An agent's longest time without an outcome, s |
| --- | --- | --- | --- | --- | --- |
| HTTP | the gateway on one core | 389 | 800; 4,000 | 411; 409 | 2.2; 2.7 |
| HTTP | all nodes on two cores | 317 | 600; 3,000 | 327; 316 | 2.8; 2.6 |
| HTTP | indexers with 20 busy loops, all others on one core | 120 | 400; 2,000 | 214; 144 | **7.8; 6.9** |
| Go | all nodes on one core | 472 | 1,200; 6,000 | **354; 375** | 3.3; 3.1 |
| Go | indexers on one core with 5 busy loops | 687 | 1,400; 7,000 | **421; 558** | 2.5; 2.8 |
| Go | log servers on one core with 25 busy loops | 1,046 | 2,000; 10,000 | 1,238; 1,330 | 4.2; **6.0** |

Bold figures **miss** the targets of 90% and 5 s. No run had an election or a refusal. In the last row, only 582 and 450 saves/s applied, because late saves conflict.
After 1 s at the higher rate, the p99 was normal within 2 s of the backlog's end; the third row's backlog outlasted its run.
An HTTP client that opens a connection for every waiting request gets about 150 outcomes/s from the first row's gateway, and waits for over 20 s.

| Case | Result for the release 85212ec |
| --- | --- |
| 4,000 agents start in one second, with TLS and 2 cores for each node | All have saved after 4.4 s (target: 5 s). With the generator limited to 10 cores, 6.5 s. |
| 500,000 agents vanish, and others save 500/s; 8 server cores | The p99 is 24 ms at once, 15 ms after 5 s, and 25 ms after 65 s. No node exceeded 1 GiB. |

## Disk

Edits of about 1 KB to real source files of 52 KB take **917 bytes per save and replica** (target: 3,000). That is a log server's whole directory after
52 versions of each of 20 files: `go test ./test/saves -run SmallEdits -v`. Indexers, resolvers and sequencers add to that.

## Agent names

`go run ./scripts/bench-agent-names -names 420000 -changes 15 -files 300 -probe-rate 500 -load-timeout 330s -disk-limit 500MiB BINARY`, with all nodes on 3 shared cores:

| Live heap, MiB | 70,000 names | 420,000 names |
| --- | --- | --- |
| Sequencer | 30 | 31 |
| Resolver | 218 | 219 |
| Log server | 24 | 24 |
| Indexer, whose cache of archived tables fills up to 128 MiB | 10 | 148 |

An idle name takes about 110 bytes on each sequencer's disk, and its length plus 8 on each resolver's.
