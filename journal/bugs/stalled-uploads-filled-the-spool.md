# Stalled uploads filled the spool with bytes that had not arrived

**Found by** an independent tester (a model) of limits and scale.

**Symptom.** At a gateway with under 2 GiB of free disk, 130 uploads that declared 600 KB and sent one byte blocked every body above 32 KiB.

**Cause.** A body below 1 MiB was charged its pooled buffer, up to 2 MiB, before its first byte.

**Fix.** Such a body is received in chunks, like a larger one. A body below one chunk never waits for space.

**Cost.** One more copy of a body between 64 KiB and 1 MiB.

**Test.** `TestStalledUploadsHoldOnlyTheBytesThatArrived`.
