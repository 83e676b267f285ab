# Naming the bottleneck

## Problem

With a group of indexers overloaded and saves 29 s late, `cutlog status` listed no problem, or blamed the resolvers or the limit of open files. The benchmark reported only
each role's total CPU, which hides one saturated machine among a hundred. It also counted 1,026 elections for one restart of the leader, because the start gate skips terms.

## What counts as overload

- **Processor use.** Rejected: a full machine with short queues serves well, and a slow disk leaves the processors idle. It is reported, and ranks the busiest node.
- **Queue lengths**, which the metrics already had. Rejected: each queue would need its own threshold.
- **The age of the oldest item.** One client that does not read would make a node overloaded. It is used only for flushes and uncut tails, which can stall completely.
- **Waiting times, in one kind of histogram for every queue.** Chosen: the 90th percentile, at a second or more in three successive seconds. Admission is fair between clients, so
  the median can stay short. A pause of the process can touch two samples.

The histograms are global to the process, so a hook is one line. Waits for another node are kept apart, and listed only if nothing else explains them.

Single runs on a busy machine of 32 cores, with TLS and the campaign profile:

| Load | Status |
| --- | --- |
| 1,500 saves/s; two of four indexers share one core with two busy loops; outcomes at p50 7.4 s | `indexer-1 is overloaded`, 3.9 s and then 9.5 s in `point_calls`, and no other problem |
| 600 saves/s over HTTP; the gateway shares one core with a busy loop; p50 11.5 s | `gateway-1 is overloaded`, 30 s in `handshakes` |

## Reaching the cluster

The first guess was that `status` waits behind the gateway's queued TLS handshakes, so an operator's handshake now has a slot of its own, selected by ALPN.
With handshakes waiting 8 to 16 s, `status` then took 0.04 to 1 s. That was only half of the cause. At 3,000 saves/s on a gateway of one core, the kernel's
queue of 4,096 unaccepted connections was full, and `status` still failed after 30 s. Nothing behind that port can help, so the command also asks the sequencers of the cluster file.
A second port would need configuration, and a cache of addresses would be empty at the first use; neither was built.

In that run the gateway delivered only 106 outcomes/s. That collapse is not fixed.

## Starting the workers together

A worker started when it saw the last marker, however late that was. The last marker of a meeting is saved while every worker is inside that meeting, so a worker's own
time in it bounds its delay, without any shared clock. Markers now say whether the previous meeting was short, and the workers repeat until all say so. Three workers started within 24 ms.
The last meeting can still be slow for one worker, and no protocol can tell the others in time. That worker exits, and worker 0 names it at the end.

Reports reach worker 0 through the store, which needs no addresses or ports. If the cluster never recovers from the run, `bench merge` still works on the kept files.

## What the status measures

A node that has just failed is listed as soon as its connection breaks. A silent one is listed as degraded after 500 ms, and as down after 1.5 s, both for each 50 nodes. A broken link is listed after about 5 s.

`MACHINE CPU` is the busy share of the processors on which the node may run, with the kernel and other processes; it needs Linux. `NODE CPU` is the process's share of them.
The busiest node is the one whose requests wait longest, in steps of 100 ms, and among equals the one with the highest sum of both shares.
In JSON, Go and Python these are `busiest_node`, and each node's `load`.
