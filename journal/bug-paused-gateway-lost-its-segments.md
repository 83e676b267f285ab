# A paused gateway lost its segments

**Found by** an independent tester (a model) of the known limits.

**Symptom.** After its gateway was paused for a minute, an open agent got no acknowledgement while the sequencers were down.

**Cause.** The leader had closed its segment as abandoned.

**Fix.** The leader ignores such reports while the owning gateway is silent and not removed.

**Still open for a Go client.** It is no member, so nothing ever says that it is gone. Keeping the segments of every dead process would grow without bound, and block those agents whenever two replicas are down.

**Cost.** A dead gateway's segments stay open until it restarts or is removed.

**Tests.** `TestSegmentsOfASilentGatewayStayOpen`; `TestKnownIssuePausedGoClientLosesItsSegment` for the rest.
