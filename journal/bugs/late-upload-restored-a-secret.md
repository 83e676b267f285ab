# A late upload stored a secret again

**Found by** an independent tester (a model) of the core, with a proxy that delayed one request to SeaweedFS by 25 s.

**Symptom.** The uploader's retry succeeded, and `redact` deleted the object and exited 0. The first request then arrived, and stored the secret until [the next deletion](sweep-missed-or-stopped.md).

**Cause.** `If-None-Match` is true again once a key is deleted. The condition must be one that a deletion makes false.

**Fix.** Each object of a pack is first created as a placeholder of 7 bytes. The data replaces it with `If-Match`. After the deletion no object matches, and every key that can still get data is in a listing.
A late request for the placeholder cannot overwrite the data, because it has `If-None-Match`.

A service that refuses `If-Match` while the placeholder is there gets an unconditional upload, and no placeholders afterwards. Such services worked before, and the repeated deletions stay for them.

**Rejected.**

| Option | Why not |
| --- | --- |
| Signatures that expire within seconds | The service checks one when a request begins, and a small skew of a clock would fail every upload. |
| Encrypt each pack with a key in the catalog | It would work on any storage, but changes every archived format. |

**Cost.** One more small request for each object, before its data. A versioned bucket keeps the placeholder as an earlier version until the key is deleted.

**Not covered.** Both requests of one object arrive late, in order. The copies of a restore have no placeholders, because several hosts create the same keys.

**Tests.** `TestLateUploadDoesNotRestoreADeletedObject`, `TestS3ReplacesAPlaceholderAfterALostResponse` and `TestS3WorksWithoutIfMatch`. The simulator's bucket has no placeholders.
