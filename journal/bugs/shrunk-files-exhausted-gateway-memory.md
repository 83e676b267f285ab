# Archives of small files took gigabytes if the files were once large

**Found by** an independent tester (a model) of the read path.

**Symptom.** Twelve archives of 100 files, each cut from 4 MiB to 2 KiB, took 4.9 GiB of a gateway's memory.

**Cause.** Every budget charged a file's size, but the reader received its chain, which starts with the large version. A batch of 512 files kept all its chains until the last had arrived.

**Fix.** An indexer responds with a whole copy if a chain exceeds twice the file plus 512 KiB, and stores that copy. A stream charges the parts that it holds.
The reader decodes each response when it arrives, and drops its parts.

**Cost.** The first read of such a version decodes it on the indexer.

**Tests.** `TestShrunkFileIsReadWithoutItsLargeBase` in `test/deltas`, and `TestStreamChargesTheStoredParts` in `internal/access/reader`.
