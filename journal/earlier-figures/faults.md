# Waits during faults

These figures are from earlier commits. [The manual](../../docs/performance.md) has the present ones.

```sh
go test ./test/faults -run '^$' -bench 'FaultTable/./(pause|kill)' -benchtime 1x -cpu 10 -rate 2000
```

Each fault gets a new `cutlog dev` cluster with two gateways on [one machine](one-machine.md), and 4,000 agents that save files of 4 KiB.
The fault lasts 2 s, and then the node resumes or restarts. Every history was verified. [The campaign load](campaign.md#faults) has faults on many machines.

A figure is the **longest** wait, in milliseconds, of any save that was due during the fault or in the 3 s after it.

## At 2,000 saves/s

Three runs of b3ce0ac, beside other work. **That work saturated the machine during the first**, in which saves waited up to 2.4 s before any fault; in the others, 11 to 62 ms.
[The journal](../one-machine-b3ce0ac.md#failover-under-a-light-load) compares them with 85212ec.

| Node | Fault | Acknowledgement | Outcome |
| --- | --- | --- | --- |
| Log server | pause | 68; 15; 11 | 96; 22; 14 |
| | kill | 102; 66; 14 | 116; 81; 21 |
| Aggregator | pause | 2,224; 14; 14 | 2,580; 22; 16 |
| | kill | 112; 11; 11 | 124; 14; 15 |
| Indexer, with its resolver | pause | 73; 22; 28 | 241; 114; 112 |
| | kill | 43; 28; 28 | 142; 117; 112 |
| Sequencer leader | pause | 2,543; 28; 29 | 2,761; 152; 148 |
| | kill | 117; 24; 26 | 209; 37; 33 |
| Sequencer follower | pause | 59; 24; 23 | 81; 27; 33 |
| | kill | 34; 56; 22 | 54; 75; 30 |
| Gateway, with HTTP agents | pause | 4,537; 288; 226 | 4,537; 288; 226 |
| | kill | 3,833; 53; 44 | 3,833; 53; 44 |

## At 20,000 saves/s

One run for the release 85212ec, on a quiet machine. Its one client may not have used the failed indexer.
Before the fault, the longest outcome took 13 to 19 ms, and 24 to 28 ms over HTTP.

| Node | Fault | Acknowledgement | Outcome | Targets |
| --- | --- | --- | --- | --- |
| Log server | pause | 9 | 15 | 50, 50 |
| | kill | 11 | 19 | |
| Indexer, with its resolver | pause | 11 | 16 | 50, 250 |
| | kill | 7 | 14 | |
| Sequencer leader | pause | 9 | 157 | 50, 400 |
| | kill | 9 | 29 | |
| Gateway, with HTTP agents | pause | **555**; 384 in an earlier run | the same | 500, 500 |
| | kill | 172 | the same | |

## With resolver nodes

Two verified runs at 2,500 saves/s on 4 shared cores, with 6 indexers, 6 log servers, 3 resolvers, 2 aggregators and 4 ms flushes. Before each fault, the longest outcome took 39 to 63 ms.

| Node | Pause | Kill |
| --- | --- | --- |
| Aggregator | 75; 66 | 81; 62 |
| Indexer | 450; 124 | 110; 109 |
| Sequencer leader | 204; 178 | 96; 86 |
| Resolver, the worse of two | 157; 137 | 99; 77 |

In the run with 450 ms, acknowledgements took up to 181 ms too, although they need no indexer. Three further runs of that fault gave 128 to 211 ms.

## Causes

| Fault | What sets the wait |
| --- | --- |
| Indexer | Half of the agents use it. Each waits at least 80 ms for an outcome, and then moves to the other indexer. |
| Paused leader | The first follower campaigns after 130 ms of silence. A kill breaks the connection, so nobody waits for that. |
| Paused gateway | The generator's client needs about 240 ms to notice. The rest is the takeover of 2,000 logs and each agent's queue ([journal](../gateway-failover.md)). |

## Loss of every machine

`scripts/bench-restore.sh` kills a `cutlog dev` cluster with 2 million files of 200 bytes at 2,000 saves/s, and [restores](../../docs/backup.md#restore) it. One run, on 4 shared cores, with archives in directories:

| Measure | Result |
| --- | --- |
| saves lost, just before a checkpoint | the last 19 s |
| until the first save, with the whole copy of 987 MB | 6.0 s |
| until the first save, copying while it serves | 4.8 s |
