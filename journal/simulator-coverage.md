# What the simulator covers

This entry lists what a seed draws, what each phase checks, and what is left out. [simulator.md](simulator.md) gives the reasons. [The manual](../docs/testing.md#the-simulator) says how to run it.

## Seeds and phases

| A seed draws | From |
| --- | --- |
| Changes | puts, deletes and asserts of up to four files, so renames too; files that collide with directories; stale bases, `base_sequence`, `requires_previous` and deltas |
| Writers | agents that are fenced, paused or gone; agents that save once and close; callers that retry and query through gateways and Go clients; a writer that closes its segment past its last acknowledged record; writers that send their replicas different or undecodable records |
| Readers | reads at the head or at any position, routed by the current slot map or any earlier one |
| Read tier | two to five indexers, with or without resolver nodes; slots that are flushed separately, damaged or copied; a slot store that hangs; a whole group that fails |
| Network | loss, delay, duplication and reordering; full send queues for the feed and outcomes; partitions of processes and between roles, one-way too |
| Machines | pauses; power loss with torn writes; empty, old, slow, full and damaged disks; clocks that run at different speeds |
| Membership | automatic replacement; an operator who adds and removes nodes of every role, and adds shards, during any fault; forced removal of a destroyed log server |
| Size | two shards, which turn on rounds and standbys; 100 further gateways, which give a control stride of 3 |
| Bootstrap | nodes of any role that are left from an earlier history, and replay its messages; a voter that returns to its bootstrap disk during the first election |
| Sequences around one segment, at the end | a frozen segment whose fill fails; a record that fits on no two disks; a writer that is paused past the abandonment timeout; a shard whose disks hang |
| Beyond the tolerance, at the end | both disks with an uncut record, and the return of one during its drain; the forced removal of two replicas that run behind a partition; every sequencer on an old disk, and then a restore; removed voters on copies of their disks; one or two restores of a rolling backup, which may lack a record, and then disks of another history, and late copies |
| Archive | requests that are slow, fail, arrive late or lose their response; objects that are missing or corrupt, for a while or for good; backups, purges, pins and expiring restore points; a copy of the cluster that writes markers |
| Lost content, with an archive, at the end | a published record that is destroyed before or after a consent, a restart or a forced removal; a last copy that is unreadable for a while, or only in one indexer's cache |
| Limits | small pages, batches and buffers (`limits.go`), which a short history exceeds |

| Phase | Checks |
| --- | --- |
| Throughout | Every open, cut, view, position, head and response agrees with one history. Outcomes, conflicts and hashes equal those of a naive model. An acknowledged record is on two log servers that are not removed, less one lost disk. A restarted log server reports itself as healthy only with all earlier records. The removal of a running voter leaves three. |
| Slots, throughout | A read returns the model's files and receipts, a redirect or an error. A head is never older than its query. A slot gets each position once. A node takes over a slot, or resolving, only after it has caught up. |
| Single failures | As soon as the status lists no problem, one node dies, loses its disk, pauses, or is cut off from some roles. While that lasts, opens, saves, outcomes and head reads must complete within 15 s. A dead node must be replaceable without force, and so must all indexers and resolvers at once. |
| Outage of indexers | One indexer or a whole group dies, pauses or hangs. Outcomes and the other groups' reads must complete, and each running indexer gets each position within 700 ms. |
| Outage of an aggregator | It dies or pauses. Saves must complete, and the standby must send the headers. |
| Convergence | Every acknowledged save is published and on all three replicas, and its content decodes. Closed segments leave memory, the groups hold equal shares of the slots and nothing else, the status lists no problem, and agents can open and save again. |

A run loses at most what the cluster tolerates: one disk in each shard, and a minority of the sequencers' disks, until the status
next lists no problem. A removal without force does not count as a loss.

## Zones and repair

`TestRepair` (`-repair-seeds`, 40 by default) runs the same phases on three zones, of which any may stop or be cut off, and no operator removes anything. Three times it then waits for a clean status, and fails a zone, a machine, a disk,
a group or two members of a shard, or lets a node flap. Saves and reads must go on, and the status must become clean again; a destroyed machine is followed by a new spare.

## Upgraded clusters

`TestUpgradedCluster` (`-upgrade-seeds`, 30 by default) runs the same phases, and treats the first positions as having no running hash. Once the anchor is committed,
rebuilds get altered headers, and no resolver may serve the result.

## Suspensions

`TestSuspension` (`-suspension-seeds`, 60 by default) runs the same phases with an operator who suspends and resumes patterns. No agent that matches may get a position meanwhile, and no refused save may appear later.

## Overload

An overload seed has no faults. Each node gets a service time for each message and byte, and ordered connections with bounded queues.
The seed draws 20 to 30 nodes, and its last digit selects the bottleneck: one of five roles, or one node of it. One simulated agent or save represents about 128.

```sh
go test ./internal/testutil/sim -run Overload -v -overload-seeds 100 -timeout 0   # the default is 10 seeds; -seed-step 10 keeps one bottleneck
go test ./internal/testutil/sim -run Overload -v -trace-seed 1                    # what the slow nodes spend each second on
```

| Phase | Checks, beside those that hold throughout |
| --- | --- |
| The rate rises until a save waits 500 ms | This gives the capacity. In this and every later phase: no election, and no agent without an outcome for 5 s. |
| 2 and 10 times the capacity, open loop | Outcomes average at least 90% of the capacity, over up to 10 s. An agent skips saves while 120 lack an outcome. |
| A light load after each | The backlog drains at half the capacity or more. 2 s later no save takes longer than twice the earlier maximum, plus 50 ms. |
| The end | Unless a single node is slow, the writers have rolled at most three times. The cluster converges. |

Gateways, the cost of reads, handshakes, memory and disk bandwidth are outside this model. [The journal](simulated-capacity.md) has the curves.

## What is not simulated

| Part | In the simulator |
| --- | --- |
| Log files, history chunks, slot layers and the Raft log's files | Stores in memory. Flushes can be slow; only a slot store hangs. Only log servers' disks fill, and only published records are damaged. |
| Sockets, RPC retries and hedging, TLS and tokens | Absent. Messages pass through the real codec. |
| View polling, a client's tunnel to a sequencer, a gateway's connectivity probes, resolvers' and indexers' peer probes | Short models of that code. A gateway's relay, the identity file and readiness after a start are absent. |
| HTTP parsing, and the goroutines, mutexes and contexts of every runner | Absent. |
| The handlers of reads, redirects, receipt lookups and slot copies | Short models of that code, over the production feed, outcome and head query machines. |
| Listings, reads at `latest`, history, followers and content pulls | Absent. Content is decoded directly from the log servers' stores. |
| Resolvers' snapshots, and the comparison and copying between resolvers | Absent. A conflict's winner is not checked where only a search finds it. |
| A restore from the archive, and the nodes' hold on trimming | The observer reads everything that a restore needs. No cluster starts from it. |
| Tags, revocation, `override-gate`, hosts shared by several nodes, upgrades | Absent. |
| Large records and headers, and limits that `limits.go` does not name | Never reached. |
| A writer that claims less than it acknowledged, and malformed changes | Absent. |
| Checkouts, git, the command line, MCP and the HTTP clients | Absent. |
