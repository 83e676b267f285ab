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

[performance-1a5332c.md](performance-1a5332c.md) has the last three runs.
With the later changes of `save-path.md`, a pause cost 428 to 453 ms. [The burst](#in-the-burst) has its own section.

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

The failover at the campaign's load matters more than the tail at eight times that load.

## In the burst

At 60,000 saves/s the benchmark was 3.3 to 4.9 s behind before any fault. Its agents shared one `http.Transport`, which costs the generator 217 µs a save against 125 ([save-path.md](save-path.md)), and the machine had no
cores for that. With `-connections per-agent`, which is how separate agents connect, it keeps up. All runs below have that, two gateways and 4,000 agents.

### The profile

A save costs about 400 µs of CPU on the one machine: the gateway 215, the other roles 95, the generator 90. At 60,000/s that is 24 of the 32 virtual cores before the fault. The gateway's profile is flat:

| Part | Share |
| --- | --- |
| System calls, with loopback's TCP processing | 20% |
| Compression, of which the Huffman code is 9% | 16% |
| The scheduler | 12% |
| JSON | 10% |
| `net/http`: the request's head, the response's head, deadlines and the background read | 12% |
| Allocation, across all of these | 6% |

### Each change by itself

Three rounds of a healthy burst of 5 s. The host stole 0.1 to 2 cores, which moves the p99 several-fold, so only the CPU column is reliable.

| Variant | Gateway CPU, µs | p99, ms |
| --- | --- | --- |
| Before | 233, 235, 235 | 126, 492, 762 |
| The generator encodes into a pooled buffer | 230, 236, 234 | 248, 336, 369 |
| and [a shared Huffman table](save-path.md#a-shared-huffman-table); the base of the rows below | 226, 222, 224 | 190, 442, 201 |
| Gateways start on 8 processors, not 32 | 185, 185, 188 | 62, 122, 64 |
| On 12, and indexers on 4 | 197, 196, 200 | 287, 139, 63 |
| 300 µs between two writes to a log server (not kept) | 223, 222, 226; log servers 39 to 43 against 42 to 45 | 406, 295, 124 |
| A heap that may grow by 1 GiB (not kept) | 222, 226, 225 | 266, 713, 83 |

The pooled buffer left the generator's CPU at 107 µs, but its collections in a fault run fell from eight to three or four.

Few processors are cheapest while healthy, but the survivor of a failover needs twice as many at once:

| Gateways start on | Longest wait in a pause, ms |
| --- | --- |
| 32 | 1,386 (3 cores stolen), 613, 654 |
| 8 | 843, 720, 790 |
| 8, sampled every 40 ms instead of 200 | 693, 761, 628 |
| the same, and at most 16 | 683, 586, 581 |
| 12, and at most 13 | 580, 651, 507 |
| **16** | 539, 647, 575 |

### Where the pause goes

Timestamps of the 2,000 agents that move, in ms after the pause: medians in two runs, with 12 processors and 1 to 2 cores stolen.

| The client gives up | Connected | Request decoded | Owner known | Log acquired | Segment open | First save answered |
| --- | --- | --- | --- | --- | --- | --- |
| 233, 233 | 265, 268 | 286, 289 | 311, 347 | 340, 365 | 367, 415 | 387, 452 |

By then about 12,000 saves are due. An HTTP agent sends one at a time, and the backlog drains only with the spare cores: 24 to 28 are busy in that period. The longest wait is that of an agent with several saves queued.
So it follows the load, here with gateways on 16 processors:

| Saves/s | Longest wait in a pause, ms |
| --- | --- |
| 20,000 | 406, 424, 399 |
| 40,000 | 469, 438, 469 |
| 50,000 | 502, 686 (1.4 cores stolen), 511 |
| 60,000 | 610 (1.4 stolen), 514, 523 |
| 60,000, on four gateways | 636, 484, 578 |

**The row is missed, and the limit is this machine's CPU**, which the agents, the gateways and every other role share. Four gateways halve the agents that move and gain nothing, because they add no core.
Gateways on machines of their own were not measured at this rate.

### Tried and not kept

Commit 46fb344 fetches the owners of a gateway's logs when a probe finds it silent, about 110 ms before its agents arrive. In six alternating runs the median fell from 407 to 382 ms at 20,000/s, and from 655 to 581 at 60,000/s.
The ranges overlap (364 to 443 against 357 to 414; 511 to 955 against 540 to 642), the row is still missed, and every gateway would make the leader scan all live segments.

Not built: taking the logs over at that moment. It would save about 130 ms, but one late probe would move thousands of logs, and a save that arrives at another gateway is then forwarded for ever.
A shorter timeout in the generator would meet the row too, but it would change the test, not the store.
