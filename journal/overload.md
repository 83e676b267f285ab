# Outcomes under overload

## Problem

With 300 log servers and 40,000 agents, an offered 600,000 saves/s were all acknowledged, but only about 30,000 a second got an outcome. The same
indexers resolve about 300,000 a second for 4,000 agents. Nothing was lost, and the cluster recovered after the load, but overload had cut its capacity to a tenth.

One machine reproduces it: `cutlog dev --log-servers 6` on 18 cores, and three workers on 14 cores with `--agents 40000 --rate 400000 --files 500000 --file-size 64 --duration 6s --drain-timeout 10s`.

## Cause

The suspects were the clients: late outcomes make each log subscribe again, subscribe on a second indexer, and announce its acknowledgements to the gateways. The profile
cleared them (6% of the indexer). The indexer used 1.3 cores, and its resolver only 11% of one.

The resolver took 64 KiB of headers, about 400 changes, for each turn of the ordering machine's mutex. Under overload the other holders scanned lists of 40,000 segments, and a
contended Go mutex is handed over in order. So the resolver got 400 changes for each round of tens of milliseconds. The further it fell behind, the longer those lists grew.

## Changes

Cumulative, with one run each unless two are given. The rate is outcomes over the time until the last answer. The machine was saturated, and four saves in five lost a conflict.

| Change | Outcomes/s | Unanswered |
| --- | --- | --- |
| before | 13,400 | 2.2 of 2.4 million |
| The resolver takes up to 4 MiB in a turn, and still sends outcomes after each 48 KiB | 168,300 | 0 |
| No cut requests while the resolver is 131,000 positions behind; repeats slow down with their number | 171,700 | 0 |
| Segments with nothing to fetch leave the fetch queue; a quarter of the header budget is kept for committed cuts | 158,700, 161,300 | 0 |
| An aggregator merges the repeats of a shard's three members | 175,800 | 0 |

The first change is the whole gain in throughput, and the others are within the noise of that figure. They stay because each removes work that grows with the backlog: in the
first profile the scan of the fetch queue was 38% of the indexer's CPU, and repeated requests were 59% of a sequencer's.

## Not done

Refusing saves earlier would keep the latency short under overload. But a client cannot tell slow ordering from absent ordering, and saves must be
acknowledged through an outage of the sequencers. So the bound stays at two million changes without an outcome for each client.
