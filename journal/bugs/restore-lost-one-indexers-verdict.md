# A restored `status` omitted an undecodable version

**Found by** an intermittent failure of `TestRestoredStatusListsAnUndecodableFileUntilItIsReplaced`. The test was then changed to ask every indexer, which hid the bug.

**Cause.** A read ends at the first verdict, and cancels the other indexer's verification. The first stores its verdict on the sequencers, but an indexer with an empty list asks them only after a new view. If that one wrote the checkpoint, the list was missing.

**Fix.** A slot job fetches the sequencers' lists while it uploads.

**Wrong guess.** That asking one indexer would reproduce it at once. It passed in a cluster that had just started, probably because the first views made both fetch the list. The test now lets the cluster settle.

**Cost.** One call to each sequencer for each slot job. While a sequencer is silent, a job takes at least 0.5 s. The verdict is still omitted if no sequencer that has it responds within that time.

**Test.** The same test, with only one verdict, from each indexer in turn.
