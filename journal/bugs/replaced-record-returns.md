# A replaced record returned when its replacement was lost

**Found by** a model that tested the known limits.

**Symptom.** The record that replaced a broken writer's was damaged, and the record index was rebuilt. The old record was served again, and
nothing repaired or reported it.

**Cause.** A scan keeps the newest intact copy. A start compares only a segment's last committed record with its hash.

**Fix.** A scan compares the link of each record with its predecessor. If the predecessor was written earlier and has another hash, it and
all records before it count as missing, so the server copies them again. An index row keeps that across restarts. Both appenders move past a
file with a replacement, so that file order is write order there.

**Rejected.** Following every chain at each start, which reads the whole log.

**Cost.** A rebuild keeps each segment's last hash in memory. A record that returned in a rebuild by an earlier release is found only by the
next rebuild.

**Tests.** `TestReplacedRecordsDoNotReturnWhenTheirReplacementsAreLost`, `TestReplacedRecordsPastTheTailHideNothing`.
