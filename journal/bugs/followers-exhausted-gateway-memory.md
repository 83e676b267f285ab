# Followers that caught up exhausted a gateway's memory

**Found by** an independent tester (a model) of the known limits.

**Symptom.** Eight `watch --prefix` took 2.7 GiB on a gateway, for changes with long, compressible messages.

**Cause.** A response ended at 1 MiB of compressed pages, which decoded to hundreds of MiB. A page's estimated size also left out the messages.

**Fix.** A response also ends at 2 MiB of decompressed pages, with or without a filter, since a follower without one decodes it whole too.

**Cost.** More calls for very compressible histories.

**Tests.** `TestResponseIsBoundedByItsDecodedSize`.
