# MCP pages that repeated `at: "head"` skipped a file

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** Another agent deleted a file between two pages, and the listing lacked a file that both positions have.

**Cause.** Only a call without `at` continued at the previous page's position. A name was resolved again.

**Fix.** A page also records its successor under the same `at`, which covers a tag that moves.

**Cost.** A read with `at` takes two entries of the continuation cache.

**Test.** `TestSessions`, "continue a listing of the named head at its position".
