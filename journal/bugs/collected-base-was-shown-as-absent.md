# After `gc`, `show` printed an edit as a new file

**Found by** an independent tester (a model), who followed a lead of the review.

**Effect.** A loser's one-line edit of a collected base was printed as `new file mode`, with exit code 0. The web page said "No line differs" for a deletion.
`show` of the oldest retained change failed altogether, because the versions that it replaced are collected.

**Cause.** The reader returned the same value for a collected base as for an absent one.

**Fix.** A difference of a change has `IsOldExpired`. `show` and MCP print a line that says so instead of that file's patch, the JSON has `old_expired`, and the page has a note.

**Rejected.** Failing with `position_expired` would hide the change's other files, which are retained.

**Test.** `TestEveryInterfaceAfterCollection`.
