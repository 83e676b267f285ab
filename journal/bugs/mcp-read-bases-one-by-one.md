# MCP could not edit many files on a link with latency

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** At 30 ms, a `save_change` that edits 1,000 small files failed after 30 s, at file 475, with "no indexer responded" from a healthy cluster. Nothing was saved.

**Cause.** Each file needs a stat and a read of its base, and they ran in turn, under one timeout.

**Fix.** 64 files are built at once. The error is still that of the first invalid file.

**Cost.** The timeout still bounds the whole call: by calculation, about 30,000 edited files at 30 ms. Batched stats would not help, because each file has its own base position.

**Test.** `TestManyEditsAreBuiltWithinTheTimeoutOnALinkWithLatency`, `TestErrorOfTheFirstInvalidFileIsReported`.
