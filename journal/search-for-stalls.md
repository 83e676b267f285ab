# A search for stalls behind four slow measurements

Four earlier measurements had no known cause. Three were repeated on one otherwise idle machine with 32 cores, at commits 5be35d0 and d0f20df, to look for a stall. **None was found, and no code changed.**
The runs are far smaller than the originals, so they do not show that those have none.

The first two used `cutlog dev --tls --log-servers 18 --indexers 8 --resolvers 2`, and
`cutlog bench --profile campaign --agents 400 --files 40000 --build-files 1000 --followers 2 --rate 3000 --burst-rate 0 --verify=false --timeline`. That kept about 18 cores busy.

## A paused log server

[The original](burst.md#the-misses) was a wait of 2,768 ms, against 1,290 before the pause. Here each of three runs paused four log servers for 2 s, 7 s apart.

| Longest wait for an outcome, ms | Before | From the pause until 1 s after its end |
| --- | --- | --- |
| 12 pauses | 39 to 236 | 41 to 252 |
| the same times without a pause | 40 to 227 | 35 to 545 |

No save waited for the paused server. In the original run, single seconds reached 2,786 ms before any fault, so its one sample does not show such a wait either.

## A restart of every node

[The original](promise-check.md#the-fifth-check-repeated-at-commit-4d63116) was a p99 of 49 s, with a load machine that was 98% busy. Here every process was killed, and started 2 s later. No unflushed writes were dropped.

In three runs, the last election ended 0.8 to 1.4 s after the start, and outcomes resumed in the next second. The backlog then drained at up to 4,900 to 7,500 outcomes/s, while 3,000 saves/s kept arriving.
The longest waits of these and three more runs were 6.3 to 9.7 s.

An open-loop backlog takes the outage times rate / (capacity - rate) to drain. That is a limit of the design, and grows without bound as the spare capacity shrinks, which fits the original's saturated load machine.

## Go clients past capacity

[The original](overload.md#not-solved) was 61 to 81% of the rate of a 12 s run. Its [command](earlier-figures/one-machine.md#overload) was repeated three times. These are the means, in outcomes/s.

| Offered/s | 0 to 6 s | 6 to 12 s | 12 to 18 s | 18 to 24 s | 24 to 30 s | 30 to 36 s |
| --- | --- | --- | --- | --- | --- | --- |
| 1,400, for 12 s | 894 | 817 | | | | |
| 1,400 | 860 | 782 | 824 | 647 | 532 | 713 |
| 7,000 | 836 | 974 | 844 | 699 | 566 | 661 |

The rate depends on the time since the start, not on the offered load, and it rises again. So a 12 s run overstates the capacity of those starved indexers. No agent went more than 3.6 s without an outcome.
The probable cause is the first flush of the memory tables, which is due after 30 s, counted from the preload. That was not confirmed by a profile.

## Not repeated

Twelve faults on a history of 20 million changes, with a p99 of 5.8 s, need about 200 machines. Killed nodes stayed down in that run, and one load worker was saturated before its first fault.
