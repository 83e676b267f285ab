# Slow downloads failed, or were duplicated

**Found by** an independent tester (a model) of the known limits.

**Symptom.** `archive` failed at 1.5 Mbit/s. A tunnelled `cat` through a slow proxy was downloaded twice, or restarted without end.

**Cause.** A page had a fixed timeout, and a call was hedged by its age. The kernel also closed a tunnel whose proxy did not read for 4 s.

**Fix.** A connection records the bytes of an incomplete frame. While they arrive, no hedge starts and the page timeout restarts. Tunnels leave dead peers to their keepalives.

**Failed attempt.** That alone still downloaded twice, because the hedge starts before the first byte. Of two slow copies, the one that is behind now has its connection closed, unless that has other uses.

**Cost.** A node that stops in the middle of a slow response is hedged up to 1 s later.

**Tests.** `TestSlowResponseReportsProgress`, `TestCallIsHedgedOnlyOnceItsResponseStopsArriving`, `TestSlowerOfTwoSlowResponsesIsEnded`. The socket option has no test.
