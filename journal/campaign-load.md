# The campaign load

The headline figures came from agents that shared one connection and one cache, and never read. `--edit-size` did read, but subtracted the read from the save's latency:
with every read delayed by 250 ms, it reported saves of 4 ms. [docs/benchmarking.md](../docs/benchmarking.md#the-campaign-profile) defines the load that replaces them,
and [campaign-baseline.md](campaign-baseline.md) has its first results. Where the definition left a choice, I took the heavier one.

## Choices

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| When is a save sent? | The whole wait follows the read. The save was due at arrival plus wait, so its latency includes the read. | At the later of its due time and the read's end: a wait of 200 ms would hide a read of 200 ms. |
| Are 200 bytes and 1 KB one span or the whole edit? | Each span | The whole edit halves the bytes. |
| Which files does a sweeper edit? | Each file with a probability that turns the tree's sizes into the targets', one in 12 | Every file: a third of the targets would have a median of 2 KB, not 16. |
| How skewed? | The busiest 1% of the files get 30% of the edits; the busiest file about 90 times the average. | The basic profile's curve. On paper its busiest large file gets 60 edits a second, and can accept perhaps 20. Losers redo, so every agent would end up on a few files. |
| What is deleted or renamed? | Nine times in ten a file that the campaign created | Always a target: the next edit creates it again, which on paper adds 3% of creates to the mix. |
| One edit at a time? | Edits overlap, over HTTP too | With a mean wait of 100 ms an agent could not reach its 15 saves/s of a burst. |
| An agent's cache | Its own, 3 MiB times its relative rate (`Config.CacheBytes`) | 256 MiB, as a process has: 1 TB in all. A smaller cache can only add reads. |
| A death | `Client.Abort`, and a restart at once | A pause before the restart would set the longest wait of every run. |
| Real text | Slices of the source files in a directory, without generated files and test data | A corpus in the repository; or the generated one, which only matches zstd's ratio. |

Sizes and rates are quantiles of evenly spread fractions, not random draws. So every worker computes the same tree without a table, and each module has the defined median and mean.
A redo takes the agent's next arrival. Changes of many files lose more often, so conflicts shift the mix toward them.

## Verifying everything

- **A read at the head names no position** in the Go client. Checking its content at its own version would accept any stale file. It is checked at the later of that version and
  the highest position that the process had seen before the read, which accepts exactly the versions that were current from then on.
- **An absence has no version.** The next head query bounds it from above, and the file must have been absent somewhere in that range.
- **Builds** used to record the bytes of one file in 256. Now each file's hash is computed from its bytes. A tar archive has no versions, so the model keeps a second sum for each directory.
- **Followers** used to record one change in 256. Twenty followers get 400,000 changes a second, so each keeps a running sum instead, which must differ from the model's by a constant.

A test puts a proxy before the gateway that alters reads, absences, receipts, archives or history lines. Each gives its own violation, and no other.

## Costs by role

The kernel's packet totals cover a network namespace, so they cannot separate the roles on one machine. Each process now sums `TCP_INFO` over its own connections,
when it is scraped and when one closes. CPU moved from the status to the same scrape, which needs no leader. A collapsed node may not respond; the report then names it.

The generator adds about 240 µs to a save (`BenchmarkCampaignEdit`, on a busy machine, so only a rough figure). It hashes what it read and what it saves, 110 KB each,
although the client does too: the checker must not trust the client's hashes.

## A fault of the generator

A healthy run at 250 saves/s ended with two elections and waits of 1.6 s in its last second. The first workers to finish had begun to close their 333 clients each while the others still measured.
Workers now meet again before they close. The next such run had no election, and a longest wait of 236 ms.

## The cache and the stages of a save, in d47d5f4

Written and measured in d47d5f4, which was never released. **The report has no table of stages,** and an agent's cache still grows with its edits in progress, because [the port](archive-port.md) left both changes out.
The shared list of bases in the last paragraph was [fixed later](overloaded-group.md#changes).

For a while a fast agent's cache also grew with its edits in progress, to hold their bases. The client now retains a base from the read until the save, so the larger
cache only spared reads their content, and it is removed. At 500 saves/s on a new tree, the mean record had 2,767 bytes with and without it.

### The stages of the slowest saves

A p99 does not say whether the reads, the log servers, the ordering or the generator caused it, and the percentiles of the parts do not add up. So each save adds its stages to
the bucket of its whole latency, and the slowest 1% are selected after the workers are merged. The sums were floating point at first, and two merges of one run differed in their last digit.

Three things in the generator can add latency, and the table shows each. The limit on edits in progress and an agent's turn to send are `agent_queue`. Late timers, hashing and collections are `edit`.
At 550 saves/s on seven cores that were a third busy, `edit` had a mean under 1 ms. A mean above 10 ms has always meant a saturated generator.
A worker's agents share one list of 256 MiB for their bases, where separate processes would each have one. That can only make saves larger: a saturated worker's had 8.6 KB instead of 3.3.
