# Additions to [call-layer.md](../call-layer.md)

**Not in the product.** Commit d47d5f4 has the code that this entry describes; the other commits that it names may not be in the history.

## Fewer timeouts

The transport had 31 named durations, and has 16. Constants were merged where they answered one question, so some values changed. None of these changes was timed by itself.

| Now | Replaces |
| --- | --- |
| `minDialTime`, 150 ms | the allowance for a handshake in a hedge (60 ms), and the delays before a second gateway (150 and 500 ms) or a second probe (10 ms) |
| `outageDelay`, 300 ms | the timeout of a ping, and the age at which a failing call refreshes the view (400 ms) |
| `maxRetryInterval`, 500 ms | the longest interval between a call's checks, the cap on the measured dial time, and the age at which a connection resets the backoff (1 s) |
| `QueryTimeout`, 1 s | the waits for a node's view and status, the spacing of refreshes, and the silence after which a call refreshes the view (2 s) |
| `connectTimeout`, 2 s | also the time after which a sequencer counts as unreachable |
| `silenceTimeout`, 4 s | TCP's timeout; the limit on a hung handler, a gateway's view and a probe (5 s each) |
| `slowPeriod`, 4 s | the time for which a node is tried last (2 s), and two half-lives of its latency (2 and 10 s); see the tail of point reads |
| `PageTimeout`, 10 s | also the timeout of a batch of content (30 s) |
| `refreshInterval`, 30 s | also the retention of failed dials |

Two mechanisms are gone. A call no longer has its own least interval between checks; that is its least hedge delay. And idle connections are no longer closed after 2 to 4 minutes.
A process has at most two to a node, and each idle one costs its memory and a TCP keepalive a minute, or a frame every 2 s in a tunnel.

`View.ComputeControlStride` takes 172 ns for 200 nodes. It runs once for each tick, view or request to the leader, and never for a save, so it is not cached.
