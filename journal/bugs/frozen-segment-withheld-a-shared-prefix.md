# A frozen segment withheld a shared prefix

**Found by** an independent tester (a model) of combined faults.

**Symptom.** With one replica dead and another unable to copy its one missing record, an earlier change that both running replicas held got no position. This worked in f23ab09.

**Cause.** A partial attempt could cut only the longer tail, which never reached two replicas.

**Fix.** After a copy has timed out, a partial attempt cuts the prefix that two replicas share. The segment stays open, so a later attempt cuts the rest.

**Cost.** The shared prefix waits for one fill timeout (1 s).

**Test.** `TestSharedPrefixOfFrozenSegmentIsCutWhenTheFillFails`.
