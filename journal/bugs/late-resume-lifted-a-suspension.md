# A late attempt of `resume` lifted a later suspension

**Found by** an independent tester (a model) of the clients.

**Symptom.** Python resumed and then suspended an agent while one gateway was paused, behind a proxy that ignores aborts. When the gateway continued, it executed the abandoned attempt: 49 of 100 agents saved again.
With two gateways, a `suspend_agents` that timed out also did not say that the agents were suspended.

**Cause.** The sequencers deduplicate these requests, but each gateway drew its own ID. Only tag writes passed the client's. And Python abandoned each attempt after 0.3 s, 0.6 s and so on, before the gateway's explanation arrived.

**Fix.** Both routes take `request_id` and `sequence`, and both clients send them through the code of tag writes. A suspension lets the gateway wait, and an unknown result names the pattern.

**Cost.** One more request, to learn the sequence. A gateway that pauses between the two delays a suspension by 10 s instead of 0.3 s.

**Tests.** `TestLateAttemptOfASuspensionOrResumptionHasNoEffect`, `test_all_attempts_of_a_suspension_have_one_id_and_its_failure_names_it`, and a replay of the real attempt in `client.test.ts`.
