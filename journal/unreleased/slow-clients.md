# A client that is short of processor time

**The retention of bases is [now in the product](../overloaded-group.md).** Commit d47d5f4 has the code that this entry describes; the other commits that it names may not be in the history.

## Problem

In the burst on 200 servers, one load machine was saturated. It then received twice the bytes for each save, and did not recover until the burst ended.
So slowness added work to the resource that was slow. There were two suspects:

1. **Evicted bases.** A slow client has more edits in progress, and more of them lose. A base was retained only until its save was accepted, so the read after a conflict fetched the whole file.
2. **Hedges.** A late process runs a hedge's timer while the response is already in its socket.

## Measurement

`scripts/bench-overload.sh`, with the generator on one core and the servers on three: 20 campaign agents, 20,000 files, and 2,500 saves/s offered for 20 s.
The four variants ran side by side, three times, on rotating cores. Every run verified.

| Variant | Outcomes/s | KB read for each outcome | Cancelled attempts for 100 reads |
| --- | --- | --- | --- |
| before | 748, 666, 712 | 55, 51, 54 | 0.8, 1.5, 1.1 |
| A put's base stays until the put applies, or the path is read again (chosen) | 950, 767, 901 | 24, 26, 25 | 0.7, 1.2, 1.3 |
| A hedge waits for twice the lag of its timer (49ac245, removed) | 785, 656, 754 | 56, 56, 54 | 0.4, 0.6, 0.5 |
| both | 762, 748, 843 | 26, 25, 25 | 0.6, 0.5, 1.0 |

The first suspect explains the bytes. The second change halves the hedges, but they are only one read in a hundred, and the rate does not rise.
The 200 servers were not measured again.
