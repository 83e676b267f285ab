# An MCP batch with a notification got no response

**Found by** an independent tester (a model) of the clients. The batch's save applied, and a second such batch ended the server.

**Cause.** The SDK holds a batch's responses until it has one for each ID, and counts a notification's empty ID.

**Fix.** The line filter passes notifications on as lines of their own.

**Cost.** None.

**Test.** `TestSessions/respond_to_a_batch_with_notifications`.
