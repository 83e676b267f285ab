# MCP pages skipped a file, escaped source code, and exceeded their limits

**Found by** independent testers (models) of the clients. `next_offset` without `at` skipped a file after a deletion, and an offset past the end looked like an empty directory. `<` arrived as `\u003c`. A loser of 20,000 files gave 2 MB, and `show_change` of a rewritten 8 MB file took 81 s.

**Cause.** Each page opened the head. `encoding/json` escapes HTML. Receipts were not paged. The line diff spent up to 1,024 steps on each line, and ignored the context.

**Fix.** The server remembers the position of its last 1,024 continuations; requiring `at` would have refused calls that work. The first version kept an entry after its use, and a tester (a model) read stale content through it; each now serves once. Conflicts are paged. After 64 searches that reach their bound, the diff uses a bound of 16, and the caller does not wait past its context.

**Cost.** The diff of two texts that differ in more than about 65,000 shared lines can be longer than before. It is still correct.

**Tests.** `TestSessions`, `TestComparisonEndsWithItsContext`.

**Two further cases**, from another tester (a model): a first page with `at` recorded no position, and a failed call for the second page forgot it. Every page now records its position, until the next one has been read.
A read of the head keeps precedence over one with `at`, because a call without `at` more probably continues it. Test: `TestSessions/continue_a_listing_after_at,_and_after_a_failure`.
