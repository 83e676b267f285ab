# A test of a timed-out MCP save raced with the fence

**Found by** CI, where `TestOutcomeOfTimedOutSaveIsNotThatOfAnotherWriter` failed once. An independent tester (a model) then made it fail 5 of 5 times, with an indexer paused during the first open, or with 15 s before the save.

**Cause.** The test was wrong. It needs a server that has not yet learned that a rival fenced it, and paused the sequencer only after the rival's save.
A late copy of `OpenSegment`, or the idle roll, could deliver the fence before that. The server then refused the save with "nothing was saved", which was true.

**Fix.** All traffic of the server's client passes through one proxy, which is blocked *before* the rival opens. No message can then carry the fence. The assertions are unchanged.

**Checks.** It passes 20 of 20 times, and with 16 s before the save. It fails when `get_outcome` does not first wait for the server's own save.
The other tests with a fenced writer expect `fenced` whether or not the writer already knows, so they have no such race.

**Cost.** None.
