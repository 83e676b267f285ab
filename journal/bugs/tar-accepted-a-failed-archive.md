# `tar` accepted an archive that the gateway could not complete

**Found by** an independent tester (a model) of the documented limits.

**Symptom.** The indexers failed during a download of `/v1/archive`. `curl … | tar -x` exited 0 with a part of the tree.

**Cause.** GNU tar accepts a stream that ends between two members, or inside a header. The gateway wrote an invalid header only for unreadable content, and otherwise only aborted the connection.
A comment gave the reason that clients retry an aborted connection. That holds for the error line too: Python resumes after `unavailable` wherever it reads it.

**Fix.** Every failure between two members ends the archive with the error line, and then aborts the connection as before.
The line is left out if a member is incomplete, where it could pass for the rest of the content.

**What remains.** If the gateway dies or the connection breaks, nobody can append anything, and any cut at a member's boundary is a valid archive to GNU tar. Only the download's exit code shows that.
A compressed format would show it, but `tar -x` does not detect compression on a pipe, so documented programs would break. Over HTTP/1.0 the abort is a reset, which can discard the line.

**Cost.** None.

**Test.** `TestArchiveThatLosesItsIndexersEndsWithAnInvalidHeader`.
