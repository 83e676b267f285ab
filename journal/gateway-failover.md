# Gateway failover

## Problem

With 4,000 HTTP agents at 20,000 saves/s on two gateways, a pause of one delayed saves by 530 to 831 ms and a kill by 280 to 748 ms, against a target of 500.
In a rolling restart, saves waited 1.2 s.

## The 1.2 s was not the drain

The suspect was the graceful stop's timeout of 1 s. A graceful stop under load never showed it. The other 1 s constant did: the time that a save waits for its pipelined predecessors.
When another gateway takes over an idle log, the former writer is not told. If the agent later returns, its sequence looks like a gap there.

Three `curl` saves reproduce it: one at gateway 1, one at gateway 2 while 1 is paused, and one at 1 again. The third took 1,017, 1,014 and 1,015 ms. Now a save that has waited
10 ms for a predecessor asks the leader who owns the log, and the third takes 27, 29 and 27 ms. I did not rerun the original rolling restart.

## Where a pause goes

Timestamps in the surviving gateway, after the first change below, on a busy machine:

| Phase | ms |
| --- | --- |
| The client notices the silence (three probes) | 240 |
| Look up the owner | 1 to 8 |
| Find that the owner is silent | 115 to 140 |
| Take over 2,000 logs: three Raft commits and a seal each | 45 to 85 |
| Save, in the burst of all those agents | 25 to 60 |
| The agent's own queue, one save at a time | up to 130 |

| Change, each run once on an idle machine | Pause, ms | Kill, ms |
| --- | --- | --- |
| Before | 749 | 340 |
| Owner lookups share one request, and the owner is checked before a forward. Each agent had opened a connection to the leader and one to the paused gateway. | 634 | 1,645 |
| A gateway that is saving probes the others, one every 20 ms; the ownership check at a gap; the generator collects early | 570 | 107 |

The 1,645 ms fits the gap timeout after a false failover, but I did not confirm that. The probes overlap the third phase with the first. They cost 50 requests a second for each
busy gateway, whatever their number, so with many gateways the check on demand still decides. A probe that took twice its timeout is ignored, because the prober itself was paused.

[docs/performance-faults.md](../docs/performance-faults.md) has the current three runs.
With the later changes of `save-path.md`, a pause cost 428 to 453 ms. At 60,000 saves/s the same benchmark is seconds behind before any fault;
I did not profile that, so the limit that stops it is not identified here.

## A late open

A paused gateway executed an abandoned `open` when it resumed, and fenced the client, which had since opened elsewhere: 222 saves were refused in one fault test.
The load generator hid that by opening again, and the Python client made it rarer by waiting 10 s before it failed over. A test that leaves the
request in the paused gateway's socket reproduces it every time.

| Option | Verdict |
| --- | --- |
| The gateway drops a request whose connection has closed | It did already. That is a race, and a proxy or a partition hides the close. |
| A deadline in the request | It would make fencing depend on clocks. |
| An idempotency key, stored with the log | One key protects only the last open: after a second open, the first one's delayed copy fences again. It also changes the sequencers' format. |
| **`previous_epoch`: refuse the open if the agent has a later epoch** | Any success raises the epoch above that of every earlier attempt. |

The sequencers did not change. They already swap a log's owner only at an expected generation, and the writer now stops when it learns a generation with a later epoch.
The cost is one read before the open, and one more epoch if an attempt succeeded without an answer. Python now fails over an open after 0.3 s, as it does other requests.
An `open` without the parameter stays unconditional, for `curl`. The Go client never had the problem: no process retries for it.

## The sequencers' processors

The second round of CPU work put sequencers on 2 processors, doubling on demand, and measured only healthy runs. The fault table then had 447, 509 and 561 ms for a paused gateway.
A takeover of 2,000 logs is over before the 200 ms sample that would add processors.

| Sequencers start on | Longest wait in a gateway's pause, ms |
| --- | --- |
| 2 | 565, 576, 478, 573 |
| all 32, as every other role (alternating with the first row) | 419, 458, 442, 379 |
| all 32, the other roles unchanged | 425, 405, 403, 422 |
| **8** | 454, 380, 459, 460 |

The price of 8 against 2, in three alternating rounds on a machine whose host was busy:

| Load | Outcome p99 with 2, ms | With 8 | Server CPU with 2, µs | With 8 |
| --- | --- | --- | --- | --- |
| 20,000/s | 7.5, 11.0, 8.1 | 9.5, 9.7, 7.5 | 398, 376, 394 | 398, 395, 405 |
| 160,000/s | 30.7, 39.4, 39.9 | 51.7, 37.4, 55.8 | 65, 63, 63 | 64, 65, 66 |

The failover at the user's load matters more than the tail at eight times that load.
