# A binary patch changed while the sequencers were down

**Found by** a model that read the code, and reproduced by killing the sequencer.

**Symptom.** In a store without a SHA-256 import, `show` and `diff` printed a second `index` line, which libgit2 refuses.

**Cause.** Only tags recorded the object format, and a failed lookup counted as SHA-256.

**Fix.** Such an import also asserts one fixed path, and a failed lookup asks the indexers for that path's history. Assuming SHA-1 was rejected: git would refuse the patch in a SHA-256 repository.

**Cost.** One position in a store with such an import. Without sequencers, a store that only earlier releases imported into gets SHA-1 IDs alone, as in f23ab09.

**Tests.** `TestBinaryPatchIsTheSameWithoutSequencers`.
