# The local proxy

An HTTP save cost a gateway 2.9 ms, twice what all other servers spent on it. The proxy moves that work to the agents' host.
Figures are from `scripts/bench_proxy.py` on 4 cores of a shared machine, where everything took about 1.4 times as long as on a quiet one.

## Who writes a log

| Option | Verdict |
| --- | --- |
| A proxy is a gateway without a port, and forwards to the owner | Forwarding needs a node's rights: the owner would append an encoded record for a token that it has not checked. Not built. |
| **A proxy always takes the log over, and nobody forwards to it** | Kept. To the sequencers it is a Go client. The coordinator needed four conditions, and no new message. |

The cost: an agent that alternates between two servers pays a takeover each time, and cannot move while the sequencers are down.
The simulator gives a sixth of its seeds a proxy, which crashes, pauses and is partitioned. A mutant that forwards is caught.
One that forgets its writers survived 8 minutes of seeds, because simulated callers then move to a gateway; only the tests on real processes require a proxy to make progress.
The promise test sends each request to one of two proxies or a gateway.

## Redaction

A gateway gets each view before `redact` returns. A client's view can be 45 s old, so the first design would have served redacted content from its cache and its spool.
Most reads ask an indexer anyway, which refuses. The proxy's reader now does so for every cached version, and it fetches the view before it serves a file from the spool.

## Shards

Appends share packets only if they go to the same log servers. A map from proxy to shard in the leader would be lost at each election, and a hint from
the writer is missing when 80 agents open at once. Rendezvous hashing with bounded loads needs no state.
12 proxies of 80 agents on 8 shards used 22 pairs of proxy and shard, of 96, and the shards had 93 to 124 segments.
The bound must stay within the rebalancer's tolerance, or that would move the same segments for ever. The gain in CPU on many shards was not measured.

## The campaign's burst

16 agents at 240 saves/s, three alternating runs, all verified. The cores were about 70% busy.

| | Go clients | gateway | proxy |
| --- | --- | --- | --- |
| servers' µs for a save | 5,276; 4,991; 4,860 | 7,831; 7,301; 7,295 | 4,815; 5,243; 5,297 |
| of which the gateway | 159; 145; 131 | 3,196; 2,783; 2,778 | 129; 135; 124 |
| servers' packets for a save | 66; 64; 63 | 90; 90; 89 | 55; 59; 56 |
| outcome p99, ms | 57; 50; 48 | 127; 123; 72 | 77; 83; 83 |

So the proxy takes the gateway's whole cost off the servers. At this rate the rest is the fixed cost of rounds, so the table says nothing about the target of 750 µs, which needs the full rate.
With 32 agents at 490 saves/s, the servers took 2,634 µs and 29 packets, against 2,902 and 40 for Go clients; acknowledgements fell from 1,248 to 243 a second.
The p99 is 1.3 to 1.7 times Go's. The builds' archives pass through the same proxy, on the same four cores. [gateway-cpu.md](gateway-cpu.md) has the proxy's own profile.

## Memory

4,000 further idle agents, each with one saved file, added 9.6 KB each to the live heaps of all servers: 3.6 in three sequencers, 2.7 in three log servers, 3.2 in two indexers.
The proxy grew by 21 KB for each, with an open connection. net/http keeps two buffers and a goroutine for a connection.

## The command line

| Median ms | `version` | `cat` | `put` |
| --- | --- | --- | --- |
| without a proxy | 20.1 | 31.9 | 48.7 |
| streams through the proxy's tunnel | | 30.3 | 48.2 |
| the proxy's HTTP API, lazy regular expressions, and only the named command's flags | 17.0 | 22.0 | 38.4 |

The tunnel gains nothing, because each stream still needs a TLS handshake. Multiplexing the Go client's messages would need the proxy to route acknowledgements and outcomes, and was not built.

**The targets of 8 and 12 ms are missed, and the process's start is the limit:** `cutlog version` takes 17 ms where `/bin/true` takes 2.4.
38% of a `cat` is the initialization of 286 packages, mostly page faults in libraries of the servers: S3, Prometheus, Pebble, FUSE. Another 10% is the runtime's own start. The project's share was a quarter of the initialization, and is mostly gone.
A build without cgo was no faster. What remains is a second, small binary; or a fast path in an early `init`, which would depend on the linker's order of packages. Neither was built.
`put` then adds the flushes of an open, with the recovery of the previous command's segment, and of the save and its cut.

## The Python client

An edit of 16 KiB costs Python 2.3 ms of CPU. cProfile put 40% of that in `http.client`'s parsing of headers, through the email package.
A parser of our own gave 1,851, 2,143 and 2,219 µs against 2,323, 2,329 and 2,449: the profiler had inflated the many small calls.
12% is not worth replacing the library's parser, so it is [a patch](patches/python-header-parser.patch).
