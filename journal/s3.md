# What the archive may assume of S3

## Problem

The first S3 client took minio-go's results as they came. Its source (7.4.1) and a mock showed these failures; each has a test in `platform/bucket/s3_faults_test.go` that failed on that client.

| Response | Result | Harm |
| --- | --- | --- |
| 200 for a `PUT` with `If-None-Match` on an existing key | success | two histories claim one archive |
| 200 with an HTML page or an `<Error>` | an empty listing: the decoder checks no root element | no marker is found, so the check for a rollback passes |
| 404 without an S3 body | `NoSuchKey` or `NoSuchBucket`, made up by the library | an object seems lost |
| a body that ends early | `io.ErrUnexpectedEOF`, as for a short object | an object seems damaged |
| 409, or five 503s or resets in a row | an error, after at most 2 s | a job starts again |
| a `GET` that stalls | an error after 30 s | a read at an old position has 5 to 8 s |
| `InvalidArgument` or `NoSuchVersion` for one key of a deletion | success | `gc` returns with the content stored |
| a deletion in a versioned bucket | success, with a delete marker | the same |
| no credentials | anonymous requests; each provider's error is dropped | "access denied", without the cause |
| an ETag that is no MD5 | every upload is downloaded again | twice the traffic |

## Options

| Option | Result |
| --- | --- |
| Check the library's results | Impossible: an empty listing and an HTML page give equal values. |
| Write the requests here, with only the library's signer | Loses the discovery of regions, the choice of virtual hosts and the handling of GCS. |
| **Check each response below the library, and retry above it** | One `http.RoundTripper` and one loop. The library keeps two tries, which it needs to correct a region. |

**Conditional writes.** The probe is in `Create`, once in each process, and not in the bootstrap alone: a proxy that drops the header can be added later.
It costs one request once its object exists. A fixed key that is never deleted needs no clean-up, and cannot race with another probe's.

**Digests.** Trusting the response's encryption header would cover only AWS, and minio-go does not return it. An upload with a wrong `Content-MD5` shows whether any service checks it.

**Versions.** Deleting first, and removing the versions when the result has a delete marker, saves a request. But a crash between the two hides the key from every later listing, so its content stays for ever.
The state of versioning is therefore read before each batch. Every deletion removes the versions, not only that of `gc`: a table that a merge replaced last week has the same secret.

**Markers.** Deleting a marker frees its key, so a stale leader's conditional write succeeds. Keeping all markers adds 4,320 keys a day to a listing that runs every 20 s.
`WriteMarker` already listed after its write, to delete the earlier ones. It now fails if that listing has a later marker, which costs no request.

**Stalled uploads.** The contract test failed in about one run of 12 on a loaded machine: one of its first eight uploads had no response for 30 s. Each of them first writes the probe's key, and SeaweedFS 4.18 serializes concurrent conditional writes of one key with a growing backoff.
Eight concurrent uploads to a new archive returned after 0, 2.0, 4.5, 7.8, 12.2, 18.2 or 26.8 s; once the probe's object existed, all took under 0.1 s. A mutex around the probe would cover one process only.
An upload without progress is now repeated after 5 s, and the service refuses that try at once. The slowest of 48 then took 5.1 s. After a refused repetition, `Create` compares the object, which an earlier try may have stored.

## Wrong guesses

- The mock followed AWS's documents, and so did the check of root elements. SeaweedFS answers `GetBucketLocation` with `<CreateBucketConfiguration>`, so every request without a region failed there. Only the run against the real server showed it.
- minio-go hands its own HTTP client to the credential providers. With the check inside that client, the responses of a role's endpoint would be refused, so the chain has a client of its own.
- The library's own retry seemed harmless. It rewinds the reader of the previous try, from which net/http may still be reading after an early response.
  The race detector reported that in one of 20 runs. The transport now detaches the body before it returns.

## Not verified

AWS itself, GCS, R2 and a real KMS key: the tests ran against the mock and SeaweedFS.
