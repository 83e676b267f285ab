# When a writer rolls to a new segment

## Problem

A replica that restarts never acknowledges its old segments again, so a writer has to move on to get three replicas back.
But a roll cannot be undone: the writer proposes its highest acknowledged sequence as the segment's end, and from then on must
ignore the old replicas, whether or not the proposal commits. Its acknowledgements then depend on a sequencer leader. The
requirement is the opposite: they continue while every sequencer is down.

## Options

Each was a one-line edit of `internal/writer/roll.go`. The load was `cutlog bench` on `cutlog dev`: 4,000 agents, 20,000 saves/s of
256 bytes, 4 s. **One run each**, on a 32-core machine that other jobs kept at a load average of 70 to 110, so only differences
of an order of magnitude mean anything. Every run verified.

| Fault | Policy | Acknowledgement p99 (ms) | Longest (ms) |
| --- | --- | --- | --- |
| a log server restarts while all sequencers are paused for 2.1 s | roll as soon as one replica refuses | 2,048 | 2,199 |
| | **roll only after the leader has answered a probe** | 24 | 124 |
| a log server restarts | **first probe at a random time within 1 s** | 15 | 44 |
| | no jitter | 7 | 19 |
| one of six log servers is paused for 2 s | **a replica is slow after 3 s** | 13 | 28 |
| | slow after 0.5 s | 7 | 29 |

## Decision

- **Probe first.** It is the only choice that showed: 85 times at p99.
- **Jitter stays, without evidence from this run.** The guess was that thousands of simultaneous rolls would stall. They did not,
  probably because the agents' own save times spread the probes and one Raft flush commits many. It stays for 40,000 agents and
  slow sequencer disks, which were not measured, and costs up to a second more with two replicas.
- **3 s for a slow replica.** Leaving sooner gained nothing, as nobody waits for one replica, and it would move every agent off a
  shard for each pause.
- **Silence is not loss.** Rolling at once when two replicas are silent was rejected without a run. A paused or partitioned client
  sees the same, and a cluster with one shard has nothing better to offer. So silence also only probes, and only two permanent
  refusals force a roll.

## Gaps in the first design, found by reading

- A probe first carried one list, of servers to avoid. A server that refused a segment when its disk was full, and has room again,
  fits neither way: listed, it is never used again; unlisted, the leader counts it as a working replica and advises staying. The
  probe now has a second list, `Refused`, which counts against the current segment only.
- Every roll adds a segment to the sequencers' state. With every disk full, each new segment is refused at once, so rolls without
  an acknowledgement back off to 2 s: about 40 segments a minute for a log (`TestRollsBackOffWhenEverySegmentRefuses`).

## Finding the leader

A retry timer for each log would be simplest, but 4,000 waiting logs at 40 ms are 100,000 requests a second. A client instead sends
one request for each step of its search, whatever the number of logs. In simulated time, a client with one waiting log sends 59
requests in the first 10 s of an outage and 1.5 a second after that (`TestRequestsBackOffDuringAnOutage`).
