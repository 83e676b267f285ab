# A starved first gateway delayed all followers

**Found by** an independent tester (a model) of the known limits.

**Symptom.** With the first gateway stopped for 300 of every 302 ms, followers on every gateway lagged.

**Cause.** The others read its window as long as it responded at all. Its own followers saw a low load, and stayed.

**Fix.** A gateway that reads another's window compares it with a resolver's head, and takes its pages from the resolvers for 10 s once three samples are late. A gateway whose own timers are late reports a degraded load, and its Go followers move at once.

**Cost.** Four small calls a second to a resolver, for each gateway with followers. Every 10 s the late relay is tried again, for about a second. HTTP followers of the starved gateway stay there.

**Tests.** `TestOnlyALateRelayIsBypassed`, `TestStarvedGatewayReportsADegradedLoad`.
