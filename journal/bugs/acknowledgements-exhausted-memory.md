# Acknowledgements exhausted a log server's memory

**Found by** an independent tester (a model) of the write path.

**Symptom.** A writer with 400,000 uncut records repeated `QueryAppend` without reading, and the server grew by 1 GiB in 45 s.

**Cause.** Each response signed every uncut record, and the send queue counted it as 256 bytes.

**Fix.** The queue counts its size, and it covers at most the last 8,192 records.

**Cost.** None for a correct writer.

**Tests.** `TestRepeatedAcknowledgementIsBoundedAndCountsInTheSendQueue`.
