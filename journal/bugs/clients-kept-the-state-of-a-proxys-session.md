# Clients kept the state of a local proxy's session

**Found by** two independent testers (models) of the clients.

| Symptom | Cause |
| --- | --- |
| The token file was renewed in time, but at the old token's expiry requests got a final 401, and `watch` exited. | The proxy passed on the refusal of its old session, and reconnected only for the next request. |
| A client that started after a restore failed forever with `history_mismatch`. | The proxy's first response named the earlier history, and the client adopted it. |
| After the token lost a write prefix, one save there blocked a Go client or MCP for good. A gained prefix was refused. | The client copied the proxy's rights once, and the writer resends a refused record forever. |
| `cutlog mcp` exited if the proxy was down at its start. | It asked the proxy for the agent's name before the handshake. |

**Fix.**

- The refusal of a session is never a response. The request gets `unavailable`, in HTTP, in a stream and in a tunnel. Its retry makes the proxy connect again, and only a refusal of that is final.
- An `unavailable` names no history to a client that has none. The proxy asks the gateways before it serves a view that no node has confirmed.
- Every tunnel brings the proxy's current rights, and the client asks the proxy again before it refuses a save itself.
- If the log servers refuse a record that is outside the current prefixes, the client opens the agent once more. That fences its own epoch, which gives each change in flight a final result.
- MCP selects its agent when it connects, and opens it again after any error that has stopped it.

**Rejected.**

- No copy of the rights in the client. Every forbidden save would then take a sequence and cost an epoch.
- Refreshing the rights after a disconnect. An idle writer has no connection to lose, and a record in flight would still block.
- Failing the blocked record locally. A replica may have accepted it under the earlier token, so only a recovery can say whether it appears.

**Cost.** A save that the client refuses behind a proxy costs one request to that proxy. The forbidden save in flight fails with `fenced`, and only its repeat with `permission_denied`.

**Tests.** `TestNoClientSeesTheEndOfARenewedToken`, `TestNewClientOfAProxyNeverGetsTheHistoryFromBeforeARestore`, `TestGoClientFollowsTheWritePrefixesOfTheProxysToken`, `TestServerStartsWhileTheLocalProxyIsDown`.
