# Reads in the client's zone

## Problem

A client chose among a group's indexers by expected wait, so with three zones two thirds of all read bytes crossed a zone.

## When an indexer counts as slow

| Rule | Why not |
| --- | --- |
| A tier below the existing "overtaken in the last 2 s" | One won hedge sends a busy client, such as a gateway, to other zones for 2 s. And an indexer that is always slow raises the hedge delay, so it is never overtaken. |
| A penalty of 20 ms on the other zones' expected wait | That wait is the last latency times the calls in flight, so a gateway with 50 calls leaves a healthy indexer. |
| **Three calls in a row that are overtaken or take over 20 ms; or a failure; or silence** | Chosen. Hedges still cover each single late read. |

The first two were rejected by reasoning, not measured. A slow indexer competes by expected wait as before, so when all are slow the load still spreads. Its last latency decays, and one read in time restores it.
