# Tunnels stayed on a paused gateway

**Found by** an independent tester (a model) of the core, once, on a loaded machine.

**Symptom.** With two of three gateways paused for 9 s, a tunnelling Go client got no outcome. In the record, most of its history reads and many tag writes succeeded meanwhile.

**Cause.** Each failed tunnel advances the client's gateway, so its streams pass through several. They left a paused gateway only if a view refresh reached no node at all,
and only a stalled call or a failed dial started a refresh. With one working tunnel, or with saves alone, a stream waited 6 s for its keepalive timeout,
and a dial 10 s for its handshake. The record does not name each stream's gateway; the test reproduces both waits.

**Fix.** Each tunnel has a timer. After 2.5 s without a byte on any tunnel through its gateway, the client requests the view from that gateway and then from the others.
If another responds first, the silent gateway's tunnels move there.

**Regression.** A tester (a model) interrupted the client's own link for 2.5 s at a time. Whichever request came through first afterwards won, so healthy tunnels were closed, and a slow `put` never finished.
The gateway must now lose two races in a row, with no byte on its tunnels meanwhile. That adds 500 ms to a move. In that script, 1 of 6 saves then failed, against 6 of 6 before; the tester had counted 1 of 6 without any of this.

**The remaining failures** had an older cause, which a client that logged each disconnection showed. An outage also starts a view refresh, which closed the tunnels of every gateway but the winner of one race.
It now leaves the connections for large records to the timer. In that script, 3 of 30 saves failed before, and 0 of 18 after. Three of those 18 had such a refresh.
Other tunnels still move after one race, because reads would wait longer for a paused gateway. So such a refresh still interrupts a download.

**Not chosen.** Shorter timeouts, which would close the streams of a slow link or of a busy gateway even when no other gateway is better.

**Cost.** A goroutine for each tunnel of a client with several gateways. A client whose only tunnel through a gateway leads to a paused node fetches a view every 2.5 s.
An upload leaves a paused gateway only by the timer, and one that responds but reaches no node only by the keepalive timeout.

**Tests.** `TestMessageStreamLeavesAPausedGateway`, `TestMessageStreamStaysOnAGatewayThatLosesOneRace`, `TestViewRefreshLeavesAnUploadToTheTunnelMonitor`.
