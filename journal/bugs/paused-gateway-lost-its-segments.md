# A paused gateway lost its segments

**Found by** an independent tester (a model) of the known limits.

**Symptom.** After its gateway was paused for a minute, an open agent got no acknowledgement while the sequencers were down.

**Cause.** The leader had closed its segment as abandoned.

**Fix.** The leader ignores such reports while the owning gateway is silent and not removed.

A Go client is no member, and has [another fix](paused-go-client-lost-its-segment.md).

**Cost.** A dead gateway's segments stay open until it restarts or is removed.

**Tests.** `TestSegmentsOfASilentGatewayStayOpen`.
