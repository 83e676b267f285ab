# Some seeds of the simulator did not repeat

**Found by** a comparison of traces during a refactoring ([state-owners.md](../state-owners.md)): the bytes of one `Append` varied. Run twice each, 2 of 400 seeds gave different checksums.
`TestASeedRepeatsExactly` would have failed intermittently as soon as a change of the draws put such a seed among its 20.

**Wrong guess.** State in the pooled compressors. The traces showed otherwise: one run stored a delta where the other stored the whole file.

**Cause.** The content cache chose a name's bucket with `maphash`, whose seed is random, over a key that includes a counter of caches. Long seeds fill buckets, so each run evicted other bases.

**Fix.** The bucket depends only on the name, through xxhash. Chosen collisions can only cost cache hits.

**Test.** `TestEqualOperationsEvictEqualNames`.

**Cost.** Not measured by itself.
