# A truncated archive looked complete over HTTP/1.0

**Found by** an independent tester (a model) of the clients. The indexers died during an archive that was fetched over HTTP/1.0, as nginx does by default. curl and tar exited 0 with a sixth of the files.

**Cause.** The gateway aborted by closing the connection. In HTTP/1.0 that is the end of a body, and tar accepts an archive that ends between two members.

**Fix.** While any HTTP/1.0 request is handled, the socket has a linger time of 0, so a close is a reset. With TLS no `close_notify` is sent.
The first idea, an error line in place of the next header, covers neither a killed gateway nor a relay, and inside a member it would become content. The kernel's reset covers all three.
A TCP proxy that turns a reset into an orderly close still hides it; HTTP/1.1 has no such gap.

**Cost.** Two system calls for each HTTP/1.0 request.

**Tests.** `TestTruncatedArchiveFailsOverHTTP10`, for dead indexers and for a killed gateway.
