# Packets across machines

## Problem

On loopback, self-clocking is free: when the load is light, batches are small and nobody minds. On the first cluster of separate machines
(six with two cores each, 9 log servers, 5 sequencers, TLS), only 2,200 saves/s kept the median machine at 99% CPU, and the median outcome took 34 ms. `top`
showed 45% system time. The network of these machines is tunnelled, and the two tunnel processes took more CPU than any node.

So every stage must bound its packets, whatever its share of the work. With 72 log servers at 15,000 saves/s the counters of `/proc/net/snmp` were, in
TCP segments per second, in plus out, the tunnel's own segments included:

| Machine | Segments/s | Cause |
| --- | --- | --- |
| sequencer leader | 67,000 | one `RequestCut` for each aggregator report and each indexer |
| aggregator | 52,000 | one report for each flush of 29 log servers |
| indexer | 49,000 | 10,000 reports, and as many requests |
| three log servers | 27,000 | appends, acknowledgements and two reports for each flush |

The leader's count was the surprise. Routing tails through the indexers was meant to give it a fan-in of three, and in connections it does. But each indexer
passed every report on at once.

## Changes

1. An indexer sends at most one `RequestCut` a millisecond. It needs no timer: a held request goes with the next report, or when a cut arrives.
2. Streams between nodes are one-way, and Linux answers each small message on such a stream with a pure ACK as soon as the receiver has read it.
   `TCP_QUICKACK` set to 0 delays that ACK. The kernel resets the option, so it is set again every 16 reads.

Same cluster, 2 KiB saves at 15,000/s, 4 ms flushes, two alternating rounds, one of 16 workers' latencies:

| Version | Outcome p50, ms | Outcome p99, ms | Leader, segments/s |
| --- | --- | --- | --- |
| before | 27.7, 28.9 | 42.5, 43.0 | 53,900, 25,400 |
| change 1 | 28.2, 29.2 | 42.5, 44.5 | 15,400, 9,400 |
| changes 1 and 2 | 27.7, 27.4 | 40.5, 41.0 | 15,700, 9,800 |

Change 1 takes about two thirds of the leader's packets away at no clear cost in latency. Change 2 gains about 2 ms at p99, and took 11% and 16% of an aggregator's
segments. The packet counts are rough: the sampling window was not aligned with the start of the load, so some samples cover an idle period.

## Not done

Putting the headers into the Raft log would remove the indexer's hop and all header fetching on the healthy path. It was rejected on paper: at 600,000 saves/s
the leader would send 360 MB/s to four followers, above a machine's bandwidth, and one 8 MiB header would delay every cut.
