# Python's reads restarted at their first byte

**Found by** an independent tester (a model) of the clients.

**Symptom.** Behind a proxy that ends every response at a fixed size or time, listings, `read_tree` and large files failed with `unavailable`.

**Cause.** A retry repeated the request, and skipped the items that were delivered. It never got further than the first attempt.

**Fix.** Trees, diffs and archives take `start_after`, which the gateway already used internally. Python sends the last path, also that of a symlink or submodule, at the position that it resolved first.
A file resumes with `Range` at the first response's position, and its SHA-256 covers the joined parts. If an archive ends inside a file, `read_tree` reads that file by itself, with a timeout from the last byte that arrived.
At first it did so only for the first member of a response. Another tester found that a later one, which had arrived for longer than the timeout, failed without a retry.

**Wrong guess.** That `HTTPResponse.read` raises after `read1` has met a truncated body. It returns nothing, so only the hash had detected the truncation.

**Without `Content-Length`.** A tester (a model) noted that a proxy can end a file cleanly and without that header. The hash then failed, and the download restarted at byte 0.
The gateway now sends `Cutlog-Size`, and a shorter body resumes. Resuming after every hash mismatch needs no header, but a body that a proxy had lengthened would get a final 416.

**Cost.** One query parameter, and one header. A resumed archive cannot tell a missing directory from an exhausted one, and is empty. One line of a listing must still fit in a response.

**Tests.** `python/tests/test_resumption.py`.
