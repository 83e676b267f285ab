# A stored save was reported as refused

**Found by** an independent tester (a model) of the clients, in two forms.

**Symptoms.** Python raised a final error for a change that had applied:

- A local proxy's token expired while its token file was empty, as `cutlog token create > FILE` leaves it for a moment. The retry got 400 `invalid_argument`.
- Behind nginx with two gateways, a token expired during a save. The gateway closed the connection, nginx repeated the PUT at the other gateway, and that responded 401.

**Cause.** A refusal is final only if it holds for every attempt. There are three kinds: the log's verdict on the sequence, a property of the request's bytes,
and a property of the moment. The proxy gave an error of the third kind a code of the second. nginx hid an attempt, so a refusal of the third kind looked like that of a first attempt.

**Fix.**

- A proxy that cannot connect responds `unavailable`, unless the cluster has refused its new token or the history.
- When a token ends, a PUT is cancelled and responds, with its receipt or `unavailable`. Its connection is closed only if that takes 10 s. A change whose upload ends after the token is not stored.
- A reverse proxy also repeats a PUT after a gateway's crash. So the response to a PUT names the gateway's peer, in `Cutlog-Peer`. If that is not the client's own address,
  Python and TypeScript take 401 and 429 as an unknown outcome.
- `permission_denied` is now final after an unknown attempt, unless the server is a local proxy. A token's rights never change, and the agent would otherwise resend that change forever.

**Rejected.**

- Every 401 as unknown. That was an earlier bug: a revoked agent that talks to a gateway directly should get a final error.
- A lookup of the sequence before the 401. It serves a revoked token, and a paused gateway can still store the change after the lookup.
- Recognizing a proxy by `Server` or by a stripped hop-by-hop header. HAProxy shows neither.

**Cost.** One response header for each save of those two clients. Behind a NAT or a forward proxy, a revoked token or a timed-out overload gives `UnknownOutcomeError` where a final error would be right.
A program that uses plain HTTP behind a repeating proxy needs the same comparison; the manual's nginx configuration turns repeats off.

**Tests.** `TestUnusableTokenFileIsNoRefusalOfTheRequest`, `TestSaveThatOutlastsItsTokenGetsAResponse`, `test_refusal_is_final_only_without_a_reverse_proxy`, and its twin in `client.test.ts`.
