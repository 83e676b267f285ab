# A status request carried a position into a new history

**Found by** an independent tester (a model), from a known limit.

**Symptom.** `/v1/status` of a new gateway reached an indexer that was left running. Reads at `latest` then waited for that indexer's position, in the gateway and in the Python client.

**Cause.** A gateway without a history ID names none in its requests, so every node responds. It recorded the positions in those responses, and passed them on.

**Fix.** A dialer without a history ID records no position, and such a gateway's status has none. It has no other cost.

**Test.** `TestStatusOfAGatewayWithoutAHistoryHasNoPositions`.
