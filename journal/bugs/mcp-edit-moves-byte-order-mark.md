# An MCP edit dropped or moved the byte order mark

**Found by** an independent tester (a model) of the clients. `read_file` returns the mark in the first line, so a model copies it into `old_text`. The edit then dropped it, or moved it to the second line. A symlink over such a file got the mark in its target.

**Cause.** Only `put` knew about the mark, and it treated a target as text.

**Fix.** An edit at the start leaves the mark outside the replaced range. A target is saved as given. The first fix dropped a mark anywhere in `new_text`, as a tester (a model) showed. That tester also edited the second byte of a Shift-JIS character, and made a CRLF by a deletion; both are refused.

**Cost.** None.

**Tests.** `TestSavesKeepTheFormatOrAreRefused`.
