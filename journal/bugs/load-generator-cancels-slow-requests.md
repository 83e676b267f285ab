# The load generator cancelled requests to slow, healthy gateways

**Found by** `TestRollingRestartUnderLoadLosesAndRefusesNothing`, which twice missed its drain timeout of 30 s on a loaded machine. Both times the timeout was raised to 3 minutes.
An independent tester (a model) then saw no stall in any server, but an HTTP load generator that fell behind on a starved core.

**Cause.** A probe had 40 ms. If every probe took longer, each gateway was declared failed, which cancelled its requests, and then healthy at its next response, which cancelled those of the others.

**Fix.** The timeout is at least four times the last probe's latency, and decays from there. It doubles, up to 1 s, while a gateway counts as failed, so that a slow one is heard again.

**The test.** With its 30 s put back, it still failed 3 of 20 runs at a load average of 600 on 32 cores: an open-loop backlog drains at the machine's speed, so that limit asserts a speed.
It now requires that no agent goes 30 s without an outcome at any time. The former limit allowed a stall of up to 50 s.

**Test.** `TestProbeTimeoutFollowsTheLatencyOfTheGateway`, on a virtual clock.

**Cost.** For a few seconds after a slow probe, the load generator needs up to 3 s to leave a paused gateway.
