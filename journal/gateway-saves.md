# Saves over HTTP

All runs are `cutlog bench --interface http --connections per-agent` with 4,000 agents at 20,000 saves/s, for 4 or 5 s, on a 32-core
virtual machine that other jobs kept at a load average of 20 to 90. They show large effects only. Every run verified.

## A mutex convoy

HTTP saves had a median latency of seconds, while the same load from the Go client took milliseconds. The CPU profile showed nothing:
the gateway used three cores, and no function stood out. Goroutine dumps did. Up to 1,100 handlers were queued on the saver's mutex,
and about 2,000 more waited for acknowledgements, whose readers stood in the same queue. A starved Go mutex is handed from one
goroutine to the next in order, so its throughput was the scheduler's wake-up rate.

Callers now push their steps on a lock-free stack, and one of them runs the whole batch. In the same commit, finding an agent takes
no lock, and a small save wakes once, not twice; these three were not measured apart. Files of 1 KiB, in the order run:

| Version | Load average | Saves/s | p50 (ms) | p99 (ms) |
| --- | --- | --- | --- | --- |
| mutex | 49 | 12,936 | 1,589 | 3,670 |
| **batches** | 64 | 19,461 | 44 | 231 |
| mutex | 77 | 13,302 | 1,556 | 3,604 |
| **batches** | 93 | 18,934 | 217 | 1,016 |

At a load average of 22, with files of 256 bytes, one gateway then served 53,000 of 60,000 offered saves/s, with a p99 of 827 ms.

## Decoding

`encoding/json` replaces invalid UTF-8 and lone surrogates with U+FFFD, so it would store bytes that the agent did not send, and it
accepts repeated fields. `github.com/go-json-experiment/json` refuses all three. For 4 KiB of Go source it takes 13.2 to 14.6 µs
against 37.1 to 44.4 (`BenchmarkDecodeChange`, three runs). It scans each string twice; a decoder of our own was not tried.

A save of 4 KiB costs the gateway 240 to 300 µs on that machine. In a profile from before the batches, zstd was 22% of it, system
calls 11%, allocation 10% and JSON 9%.

**A wrong guess:** a heap ballast of 256 MiB cut the collections from 23 to 4, but not the CPU per save: 270, 253 and 291 µs with it;
261, 242 and 298 without. The p99 was 549, 231 and 203 ms with it and 291, 262 and 2,195 without, which this noise cannot separate.
It added 130 to 280 MB of resident memory, and was dropped.

## When to take over

A timeout on the forwarded save is wrong in both directions: with `wait=outcome` a healthy owner may take seconds while ordering is
down, and a takeover then cannot even succeed. So the forwarder checks the owner's `/healthz` while it waits, once for all agents.

| Fault of one of two gateways | Longest wait (ms), checks after 40 ms | Checks after 20 ms |
| --- | --- | --- |
| paused for 2 s | 530 | 614 |
| killed | 489 | 457 |

The load average was about 35 for the first column and 80 for the second, so the change shows no gain. The pause misses the goal of
500 ms. The load generator's own check takes up to 150 ms of it, ours up to 120 ms, and then 2,000 agents reconnect and are taken
over at once, each with its own query of the leader.

## Large saves

A save of 100 MiB stalled the other agents of the same process. The guess was that a garbage collection waits for one long
`memmove`, which cannot be preempted. The record's buffer is now allocated once and large copies go in chunks of 256 KiB. With the Go
interface and such a save every 2 s, the outcome p99 went from 125 ms to 29 ms, in one run each; other commits lay between the two builds.
