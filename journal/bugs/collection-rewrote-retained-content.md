# A collection uploaded all retained content again, as whole copies

**Found by** an independent tester (a model) of capacity.

**Effect.** With a retention, each step uploaded an unchanged tree of 100 MiB again, and each restore point kept its copy: 1,842 MiB after 17 steps.
`gc --now` of a file with 1,500 tagged one-line edits enlarged the archive from 21 to 1,205 MiB.

**Cause.** The collection rewrote every layer of content below the oldest position that its own generation had not written, and made each retained version a whole copy.

**Fix.** A layer that a collection writes is *self-contained*: it has its own object, one record for each retained put, and the base of each of its deltas.
The retained puts only become fewer, so the rows alone show that such a layer has nothing expired: their count equals its record count. It then stays.
Within a layer, a tagged version is a delta on the next older retained one. The stored delta is kept if it has that base, and otherwise it is computed again, so tags on every tenth version are small too.
Chains have the limits of the logs. The file that exists at the oldest position stays whole.

Three other steps would have undone that, and changed with it:

- The collection removes the snapshots of content, and the next job wrote a new one of the whole tree. Self-contained layers now count as the snapshot.
- The background merge rewrote them, and lost the mark. It now skips them.
- Each step would then leave one more layer. So a rewritten layer takes along older ones of up to twice its size, and of at most 8 MiB.

**Rejected.**

| Option | Why not |
| --- | --- |
| Read each old layer to find expired records | It replaces the upload of the tree by its download, and a job could not record its progress. |
| Keep a layer until a fraction of it has expired | A retention promises that expired content is gone. |
| Keep a delta whose base is in another layer | The rows do not say which deltas were kept, so the expiry of a base would need a read of every layer. |

**Result.** The first archive peaks at 226 MiB, and the second shrinks to 7 MiB, in 3 s instead of 22 to 37.

**Cost, and what remains.** Bit 63 of an entry's generation is the mark. The first collection still rewrites every old layer once.
One expired file makes its whole layer be rewritten, which for an imported tree is the files of 64 slots. Each collection still rewrites the old rows, about 100 bytes for each file.
A cluster whose retained history is several times its tree writes a new snapshot of content after each step.

**Tests.** `TestLaterCollectionsUploadOnlyTheLayersWithExpiredContent` and `TestCollectionKeepsTaggedVersionsAsDeltas`. A mutant that keeps a layer with expired content fails the model test.
