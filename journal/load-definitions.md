# The benchmark's loads and report

A figure means little without its exact load, so this entry defines each profile of `cutlog bench`, each field of its report and each check of `cutlog verify`.
[load-generator.md](load-generator.md) and [campaign-load.md](campaign-load.md) give the reasons. [The manual](../docs/benchmarking.md) says how to run them.

## The campaign profile

`--profile campaign` is the load that cutlog is built for: agents that read a file, edit it and save it, beside builds and followers. At full size
it writes a tree of 22 GB and needs many machines. Flags scale each part. Counts and rates are totals over all workers.

| Part | Definition | Flags |
| --- | --- | --- |
| Agents | 4,000, each with its own client, connections and cache (3 MiB, more for a fast agent) | `--agents`; `--clients N` shares N clients |
| Rate | 20,000 saves/s for 3 minutes, open loop. A burst of three times the rate takes the middle third; a longer run has one of 60 s every 3 minutes. | `--rate`, `--duration`, `--burst-*`; `--burst-rate 0` for none |
| | Agents' rates are log-normal, about 30 times from slowest to fastest. A quarter of them work only for 2.5 s in every 10. | |
| Tree | 2 million files: median 2 KiB, mean 11 KiB, at most 2 MiB. A module is what one build reads. Every 13th module is one directory; other directories have 4 to 125 files. | `--files`, `--build-files`, `--file-size` |
| Content | Slices of real source files, by default Go's in `$GOROOT/src` or `/usr/local/go/src`. Another corpus needs at least 2 MiB. | `--corpus DIRECTORY` |
| Targets | Median 16 KiB, mean 55 KiB. The busiest 1% of the files get 30% of the edits. A third of the agents sweep in path order, and edit about one file in 12. | |
| One edit | Read at `latest`, wait 0 to 200 ms, replace 1 to 3 spans (each: median 200 bytes, mean 1 KiB), and save against the version read | `--edit-size` (the mean), `--read-at-head` |
| Mix | A fifth of the saves edit 2 to 10 files, a tenth continue the agent's last edit by `base_sequence`, and 5% create, delete or rename. A loser reads again and redoes its edit as its next save. | `--pipeline-fraction`, `--delete-fraction` (all three), `--files-per-change` (the least), `--assert-fraction` |
| Readers | Each second a new client builds 50,000 files, half of the time at the newest position and otherwise at any of the run. 20 followers. | `--builds` (per second), `--build-files`, `--followers` |
| Churn | 1% of the agents die each minute without closing, and return at once, half under a new name. They look up the saves that were in flight, and redo those that are not stored. | `--churn` |
| Timing | A read is due at its arrival, and the save after the wait. The agent waits in full after its read, so the read's time is part of the save's latency. | |

`--cold-start` makes all agents connect, open and save within the first second; `agents.all_saved_s` then says when the last had an outcome.
With `--interface http`, agents, builds and followers use only the HTTP API, and cache nothing. Each has up to 16 connections, which its saves take in order.

An agent's edits overlap. It keeps about one second of its peak rate in progress (16 to 256 edits). Later ones wait in its queue, and their latency includes
that wait. A worker queues up to 4 million, divided equally among its agents, and counts the rest as `refused`.
Allow 15 MiB for each agent, and 60 open files or more on a large cluster. With several workers, also allow 2 GiB for each processor: they collect garbage less often.

## The fleet profile

`--profile fleet` is a campaign of many slow agents that also browse the tree. It has no burst, builds or followers unless their flags are given.

| Part | Definition | Flags |
| --- | --- | --- |
| Agents | 50,000 over HTTP, at 20,000 saves/s in all. They share connections, and are spread over the proxies or gateways in `--server`. With `--interface go`, each 80 share a client. | `--agents`, `--rate`, `--clients` |
| | A fifth of them die each minute, and return under a new name. | `--churn` |
| Tree | 10 million files of 1 KiB. An edit's spans have a mean of 128 bytes. | `--files`, `--file-size`, `--edit-size` |
| `reads.listing` | For every 5 saves, the children of a directory of 4 to 250 | `--listing-rate` |
| `reads.poll` | For every 5 saves, the receipt of an agent's last finished save | `--poll-rate` |
| `reads.diff` | For every 100 saves, a diff: of the whole tree over 1,000 positions, or of 1,000 files since any position of the run | `--diff-rate` |
| `reads.search` | For every 1,000 saves, a search of one module for the first bytes of one of its files | `--search-rate` |

## The basic profile

The default profile measures the save path alone, from agents that share a connection and do not read.

- Saves arrive as a Poisson process and go to random agents. Latency runs from the intended send time, so it includes every queue.
- The file of rank k is chosen with probability proportional to (1000 + k)^-1.1. Of 200,000 files, the busiest 1% get 25% of the saves.
- A base is the newest version that the process has seen, in its first listing or in a later outcome. Conflicts are counted and not retried.
- Content is generated Go-like text, new for every save. zstd shrinks it 3.3 times at 4 KiB, and 3.8 times over the default sizes.
- The default sizes are log-normal, fitted to the Go standard library: median 2.7 KB, mean 10 KB, at most 1 MiB.

| Flag | Default | Meaning |
| --- | --- | --- |
| `--agents`, `--rate`, `--duration` | 4000, 20000, 60s | The main load |
| `--burst-rate`, `--burst-duration` | none, 10s | A burst in the middle of the run, or at `--burst-start`; `--burst-period` repeats it |
| `--files`, `--prefix` | 200000, `bench` | The tree, in directories of 50, 1,000 and 50,000 files |
| `--file-size`, `--preload-file-size` | source sizes | Bytes in a saved file, and in a preloaded one |
| `--edit-size` | 0 | The agent reads the file and replaces this many bytes. The read is reported as `edit_read`, and is also part of that save's latency. |
| `--files-per-change` | 1 | Files that each change writes |
| `--pipeline-fraction` | 0 | Saves that put the agent's previous file again, with `base_sequence` and `requires_previous` |
| `--delete-fraction`, `--assert-fraction` | 0 | Writes that are deletes; saves that also assert another file |
| `--interface` | `go` | `go` pipelines saves through the Go client. `http` is described below. |
| `--connections`, `--clients` | `shared` | `shared` uses one client for each 100,000 saves/s, or `--clients`. `per-agent` gives each agent its own. |
| `--agent-prefix` | `bench` | The start of every agent's name, for a token that is bound to a prefix |
| `--drain-timeout` | 30s | The wait for responses after the last save |
| `--verify` | true | `--verify=false` skips the replay, which takes time in proportion to the whole history |
| `--output-dir` | none | Keeps the full report and the records, about 17 bytes for each save and 80 for each read |

`scripts/bench_saves.py BINARY campaign|edits|idle` measures each role's CPU time on the cores that it may use, and profiles roles with `--profile-roles`.
`scripts/bench_proxy.py BINARY campaign|commands|python|idle|checkout` does so for the HTTP side. `bench --interface http --server unix:A,unix:B` spreads the agents over proxies.
`scripts/bench-writes.sh BINARY SCENARIO...` starts pinned clusters for `light`, `medium`, `heavy`, `overload`, `deep-overload`, `lag` and `cold-start`.
`scripts/bench_cold_start.py BINARY` starts 200 nodes with TLS at once, and prints the time until the status is clean.
`scripts/bench-overload.sh BINARY FLAGS...` runs the campaign against a cluster with a chosen bottleneck.
`go run ./scripts/bench-agent-names BINARY` measures each role's memory, the latency and the time to start against the number of agent names. `BINARY` must be built from the same commit.

### Side loads

Each is reported apart from the main load, so its effect on other agents shows in the main figures. Their reads use the Go client, with its content cache off.
`scripts/bench-isolation.sh` runs each in its own process and on its own cores (results).

| Flags | Report | Load |
| --- | --- | --- |
| `--builds N`, `--build-files 50000` | `reads.build` | N builds, each listing and reading that many files at a random position of the run, then starting again |
| `--point-read-rate R` | `reads.point_read` | Open-loop reads of one file: half at the newest position, half at any position |
| `--follower-lag N` | `reads.follower` | A follower that reads the last N positions, again and again |
| `--hot-file-rate R` | `side_saves.hot_file` | 64 further agents that all save one file |
| `--large-save-size BYTES`, `--large-save-interval 5s` | `side_saves.large_save` | One further agent with a large file |
| `--large-change-files N` | `side_saves.large_change` | One further agent that puts the first N files in one change, at the same interval |
| always | `reads.head` | 20 head queries a second, for the check of real-time order |

### The HTTP interface

An HTTP agent saves with `PUT …?wait=outcome`, so its acknowledgement and its outcome usually arrive together. In the basic profile it sends one at a time. Agents are spread over the
gateways in `--server`. With more than one, the process probes each every 20 ms. When a gateway sends nothing during three probes (at most 200 ms; in a campaign, 3 s), its requests are
cancelled and sent to the next. After slow probes, that limit grows up to 3 s.

## Rebases

With `--rebase`, in either profile and over either interface, an agent rebases each save that loses. The report's `edits` then gives the share of the edits that merge
and are applied within 1 s of their intended time. An edit that is refused or unanswered counts against it. The figures for saves cover only first attempts, and their CPU includes the retries.

- A client rebases only its newest change, so each of an agent's overlapping edits has a log of its own, and `--pipeline-fraction` is 0. An agent that dies returns under a new name.
- In a campaign, an edit with a merge conflict is redone as the agent's next save. In the basic profile, only saves with `--edit-size` can merge.
- The verification checks that no attempt follows one that applied. For up to 10,000 rebased edits on each worker, it also checks that the last attempt adds and removes the same lines as the first.

## The report

`--json` prints one object. A latency is `{"p50","p99","p999","max"}` in milliseconds, rounded up by at most 1.6%.

| Field | Meaning |
| --- | --- |
| `saves_per_second`, `applied_per_second` | Outcomes, and applied changes, divided by `seconds`. That lasts until the last response, so a backlog lowers the rates. |
| `ack_ms`, `outcome_ms` | All saves. An unanswered save counts with its wait until the drain timeout. |
| `burst.ack_ms`, `burst.outcome_ms` | Only the saves that were due in a burst |
| `send_delay_ms` | The part of the latency before the agent began the save. In a campaign it includes the read. Otherwise, if it is large with the Go interface, the generator lacks CPU. |
| `offered`, `acknowledged`, `applied`, `conflicts`, `refused`, `unanswered` | Counts; `offered` is the sum of the last four. A refused save has no latency. |
| `edits`, `edits.burst` | With `--rebase`: `offered`, `applied`, `rebased` (applied after a loss), `merge_conflicts`, `retries`, `applied_within_1s`, `fraction_within_1s` and `applied_ms` |
| `errors`, `first_error` | Counts by error code, and the first message |
| `reads.*` | `completed`, `latency_ms`, and `items_per_second` (files, or changes for a follower). A campaign has `edit_read`, `build`, and `live_follower`, whose latency is each change's age by its writer's clock. |
| `agents` | The worst-served agents: `max_starvation_ms` (work in progress and no outcome), `max_failed_fraction` (refused or unanswered), `unserved` (no outcome at all) and `all_saved_s`. Also `deaths`, `starts` and `start_ms`. |
| `per_second` | For each second: `offered`, `outcome_ms` and `reads_ms` of what was due (rounded up by at most 6.3%), the `applied` and `conflicts` that arrived, and the `starved_agents` that waited throughout it. As text, only with `--seconds`. |
| `server_cpu_us_per_save` | User and system time of the nodes, by role and as `total`, divided by the main load's outcomes. Side loads are included in the time. |
| `client_cpu_us_per_save` | The same for the bench process, which compresses the content |
| `usage`, `usage_per_save` | By role, from each node's metrics, and for the bench processes as `client`: `cpu_us`, `packets`, `new_connections`, `disk_written_bytes`, and `disk_stored_bytes` (growth of the data directory). A packet or connection counts at both ends. Packets and written bytes need Linux. |
| `unsampled_nodes` | Nodes that did not serve their metrics at the start or the end, and are missing from the figures above |
| `elections` | The most elections that any sequencer saw |
| `phases` | See below |
| `max_start_skew_ms` | A bound on the time between the starts of any two workers |
| `timeline` | With `--timeline`: for each `--window` (100 ms) after `start_time`, the longest waits of the saves that were due in it |
| `verified`, `verification` | The verdict, what was compared, and the first violations of each kind |

### Phases

A run has up to three: `steady` (before the first burst), `burst`, and `after_burst`, which shows whether the cluster recovers. Worker 0 reads every node's metrics at each
change of phase. How to find a bottleneck says how to use them.

| Text | JSON | Meaning |
| --- | --- | --- |
| the heading | `offered`, `applied`, `conflicts`, `record_bytes` | Saves that were due in the phase, outcomes that arrived in it, and the mean size of a save in a log server's files |
| `latency` | `outcome_ms`, `reads_ms` | The saves, reads, builds and followed changes that were due in the phase |
| `role` | `processes` | Each column's median and maximum, the node with the busiest machine, and that with the busiest process if it uses a quarter more. `client` is the workers, and `reader` those of `--reader-workers`. |
| | | `machine%` covers the node's processors, with the kernel, other processes and `stolen%`, which a hypervisor withheld. `cores` is the process alone. `writes` are writes to sockets. Bytes include HTTP, and messages do not. |
| `longest queues` | `processes[].queues` | The ten queues with the highest p99: the role's median node, and its worst. A p99 is interpolated in buckets that double. |
| `per save` | | Each role's total, divided by the outcomes |
| with `--messages` | `messages` | Messages and bytes by role and type. The text lists those sent. |
| `nodes without metrics` | `unsampled_nodes` | Nodes that did not respond at an end of the phase, within 5 to 15 s. They are down, or the most overloaded. |

## Many machines

Run the same command on each machine, with its own `--worker-index` and a new `--run-id` that all share.

```sh
cutlog bench --workers 20 --worker-index $INDEX --run-id night1 --output-dir out --verify=false --files 2000000 --rate 200000
# after copying every out/ below one directory:
cutlog bench merge results --timeline     # the report that worker 0 printed
cutlog verify results                     # one replay against all records
```

`--agents`, `--files`, `--rate` and `--burst-rate` are totals; side loads run on each worker that has their flags. Each worker preloads
its own range of the files. In the basic profile it also saves there, apart from 1% of its saves, which go to 1,000 files that all share. In a campaign
all workers edit the whole tree, and `--reader-workers N` gives the builds and followers to the last N workers, which run no agents.

The workers meet in the store, under `PREFIX/runs/`, so they need no shared file system and their clocks need not agree. They wait there for as long as one is missing.
They then meet again, up to ten times, until a meeting takes each under 500 ms. A worker that could start more than 5 s after the others exits with an error instead.

Worker 0 prints one report with the exact percentiles of all, and the others print only their errors (with `--json`, their own part). If a report does not arrive within
2 minutes, plus twice the time of its own verification, worker 0 names the missing workers, prints its own part and exits 1.

To see where the time goes, run `scripts/sample_machine.py` on every machine and give the workers `--timeline`. `scripts/tabulate_time.py` then prints each role's shares of computing, network, disk and waiting.

If the records are too large to gather, leave `--verify` on: each worker then replays the whole history against its own records, and the merged report is
`verified` if all of them did.

## Verification

`cutlog verify [RECORDS...]` replays the history from position 1 through a model that shares no logic with the servers. Its memory grows with
the number of paths and agents, not with the history.

| Checked | Violation | Needs records |
| --- | --- | --- |
| Positions are dense, and each agent's sequences are dense and in order | `position_gap`, `duplicate_change`, `agent_order` | no |
| Each outcome follows the conflict rule, and names the right winner | `wrong_outcome`, `wrong_winner` | no |
| The history hash and the tree digest at every position, and the head | `wrong_history_hash`, `wrong_tree_digest`, `wrong_head` | no |
| Reads and listings at random positions (`--samples`), and those in the records | `wrong_read`, `wrong_listing` | no |
| An agent's read returns a version, or an absence, no older than any position that its client had seen (at the head: its worker) | `wrong_read` | yes |
| A build has every file of its position, with the right bytes | `wrong_listing` | yes |
| A listing has exactly the children of its directory, and a diff exactly the files that differ | `wrong_listing`, `wrong_diff` | yes |
| A search finds the file that its text came from, and only files with that text. `cutlog bench` checks this itself. | `wrong_search` | no |
| A follower gets every change once, in order and unaltered | `wrong_follow` | yes |
| Every acknowledged save appears, within `--publish-timeout`, as it was sent | `lost_change`, `wrong_content` | yes |
| Every receipt agrees with the history | `wrong_receipt` | yes |
| No refused save appears | `unexpected_change` | yes |
| A save lands after every position that its process had seen, and a head is never older than one | `real_time_order` | yes |

The replay compares content by its SHA-256. Only the sampled and recorded reads fetch the bytes. Real-time order is checked within each process, not between processes.

## Faults

`go test ./test/faults` runs real processes under a light load, and verifies each history. It pauses and kills each role, kills the whole cluster,
stops all sequencers or a whole shard, empties, rolls back and damages disks, and overloads the log servers. It asserts no durations.

`go test ./test/promises` checks the guarantees under random faults with a client and a model of its own, through HTTP, Go, Python and
the command line. `-rounds N` injects every fault N times, `-seed` changes the choices, and `-large` adds the size limits.

The fault table is a benchmark. For each role it starts a cluster, offers 20,000 saves/s from 4,000 agents, pauses, kills, stops or slows one node for 2 s, and
reports the longest waits of any save that was due `before` the fault, `during` it, and at the node's `return`.

```sh
go test ./test/faults -run '^$' -bench FaultTable -benchtime 1x -count 3 -timeout 1h -cpu 10
go test ./test/faults -run '^$' -bench FaultTable/leader -benchtime 1x -rate 60000 -file-size 256 -flush-latency 4ms
go test ./test/faults -run '^$' -bench FaultTable/resolver -benchtime 1x -clients 8 -cluster-flags '--indexers 6 --resolvers 3'
go test ./test/faults -run '^$' -bench FaultTable/gateway -benchtime 1x -connections per-agent -gateways 4
```

`-cpu` limits only the load generator. On every core, its garbage collections delay saves by up to 47 ms, which then count as the store's.

`scripts/bench_zones.py BINARY SCENARIO...` runs three zones in network namespaces, under the campaign's steady load and with no operator. It loses zones, machines and groups, and prints
each measure beside its target. It needs root and nftables.

For a fault that you inject yourself, run `cutlog bench --timeline --json` and read the windows that cover it.
