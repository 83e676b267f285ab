# Reads in the client's zone

## Problem

A client chose among a group's indexers by expected wait, so with three zones two thirds of all read bytes crossed a zone.

## When an indexer counts as slow

| Rule | Why not |
| --- | --- |
| A tier below the existing "overtaken in the last 2 s" | One won hedge sends a busy client, such as a gateway, to other zones for 2 s. And an indexer that is always slow raises the hedge delay, so it is never overtaken. |
| A penalty of 20 ms on the other zones' expected wait | That wait is the last latency times the calls in flight, so a gateway with 50 calls leaves a healthy indexer. |
| Three calls in a row that are overtaken or take over 20 ms; or a failure; or silence | Built first. 11 and 16% of the reads crossed. |
| The same without silence. A client with few reads finds every overtaken indexer silent, and then left it for 2 s. | Not enough alone: 20 and 26%, in runs with a median read of 17 and 26 ms. |
| **The same with 50 ms** | Chosen: 7.2 and 2.7%, and 0.3% with idle time on the cores. Hedges still cover each single late read. |

The first two were rejected by reasoning. The others were measured on three saturated cores of a shared machine, where the median read took 9 to 26 ms, so the runs differ by more than their rules.
The shares count every point call that reached an indexer, hedges included. A slow indexer competes by expected wait as before, so when all are slow the load still spreads. Its last latency decays, and one read in time restores it.

A busy group now also [tells its clients](group-balancing.md) which share of the reads should leave the zone.

## Placement

A pair lacks one of three zones, so a third of all reads would cross whatever the client does. New groups therefore have three members once the indexers are in three zones, and `cluster init` plans three
by default. That stores a third copy, which [larger clusters have anyway](burst.md). The zones of replaced indexers count, or the loss of a zone would split the groups into pairs and move slots in the middle of the outage.
When the zone returns, repair exchanges a group's second member in one zone for the returned spare. Existing pairs are not merged: that would add half to every disk at an upgrade.
