# Additions to [campaign-load.md](../campaign-load.md)

**Not in the product.** Commit d47d5f4 has the code that this entry describes; the other commits that it names may not be in the history.

For a while a fast agent's cache also grew with its edits in progress, to hold their bases. The client now retains a base from the read until the save, so the larger
cache only spared reads their content, and it is removed. At 500 saves/s on a new tree, the mean record had 2,767 bytes with and without it.

## The stages of the slowest saves

A p99 does not say whether the reads, the log servers, the ordering or the generator caused it, and the percentiles of the parts do not add up. So each save adds its stages to
the bucket of its whole latency, and the slowest 1% are selected after the workers are merged. The sums were floating point at first, and two merges of one run differed in their last digit.

Three things in the generator can add latency, and the table shows each. The limit on edits in progress and an agent's turn to send are `agent_queue`. Late timers, hashing and collections are `edit`.
At 550 saves/s on seven cores that were a third busy, `edit` had a mean under 1 ms. A mean above 10 ms has always meant a saturated generator.
A worker's agents share one list of 256 MiB for their bases, where separate processes would each have one. That can only make saves larger: a saturated worker's had 8.6 KB instead of 3.3.
