# Comparisons that had timed out kept running

**Found by** an independent tester (a model) of limits and scale.

**Symptom.** Three MCP `show_change` calls for a rewritten file of 30 million lines timed out. The server then had 16 GiB, and still computed.

**Cause.** The timeout abandoned `FormatFile`, which took no context.

**Fix.** The search checks the context before each bisection. The passes before and after it are linear, and still run to their end. The slices of lines are allocated once.

**Cost.** One check for each bisection.

**Test.** `TestCancellationStopsTheSearchWithinAFile`.
