# Replicas pull what they lack

## Problem

Every record must reach all three members, even if its writer is dead and the sequencers are down. A member may also be new, wiped,
rolled back or damaged. Pushing needs the sender to know what the receiver holds, which is exactly what a restart invalidates.

## Decision

One mechanism serves all these cases. A member learns how far a segment goes (from the cut, the end, a seal, a peer's tail or a
record that arrived early), and pulls the difference. Only the receiver knows its disk, and one outstanding pull to each peer is the flow control.
A sequence that is missing below a held one is the same case as a failed checksum. Pushing was not built.

Seals and segment descriptions are not stored. A boot ID seals what came before, and paging through the sequencers' list both
restores the descriptions and is the backfill. The price is that a start pages through every segment that the shard ever had, in the background.

## Measurements

One run of `cutlog bench --rate 20000 --file-size 1024` with 4,000 agents, on a machine with a load average near 60. The history verified.

| Fault | Records pulled | From the start of the process to a clean `/readyz` |
| --- | --- | --- |
| killed for 3 s | 79,190 | 3.6 s |
| empty disk | 396,837 | 2.8 s |
| a disk 18 s old | 390,089 | 4.9 s |

A server whose disk (a 200 MB tmpfs) filled under 3,000 saves/s refused appends, was named in `status`, and pulled 24,401 records after space returned.

A round visits every segment in memory under the replica's mutex: 2.3 ms for 40,000 (`BenchmarkRound`), ten times a second.
That is visible only with all of 40,000 agents on one shard.

Skipping the rounds that would find no work cut an idle server's CPU from 8.4–9.2 to 4.6–5.1 ms a second (three servers of each version, side
by side). An idle aggregator, which is little more than the node runtime, takes 3.2.

## Mistakes

- Headers were attached to a report only for records above the cut. With paced reports, a cut learned between two flushes left a gap in the
  run, and the earlier headers got the wrong sequences. I found it by rereading; the tests had passed. It has a test now.
- Health first counted a segment as under-replicated only against the cut, which a server learns up to 5 s late. A fault test saw a clean
  `/readyz` on a server that lacked cut records. It now also counts what a peer announced a round earlier.
- I expected a fixed hedge delay to triple the read load under overload, and made it follow the recent latency. With 64 builds in one
  `cutlog bench` process, the servers read at most 1% more items than were needed, before and after, and throughput was the same within noise
  (210,000 and 277,000 files/s before; 225,000 and 289,000 after). That run probably saturated the client first, so the change and the
  separate slots for point reads have no measured gain yet.

## The pause of paging

Paging paused at 8,192 closed segments in memory, but a segment ahead of the cursor retires only after a further page. Once that many closed ahead of it, during a
backfill or between two pages, the pause never ended. The simulator never had that many segments, so the limits are now configuration.

A higher limit only moves the stall. Evicting segments ahead of the cursor would lose the fact that they are sealed. So the pause counts only segments behind the
cursor. It also leaves out those whose records both peers lack, because 8,192 lost segments stopped the copying of every later one. Segments ahead of the cursor
have no fixed bound: they grow with the closes during a backfill. So 10 s without a page now shows in the status.

After the first complete pass, paused paging resumed only at the next poll. With a control stride of 3 and a limit of 2 segments, that was 2 segments in about 3 s,
and 7 of 100,000 seeds did not converge in time. A server now remembers that its last page had a successor, and asks for it in the next round. An idle server polls as before.
