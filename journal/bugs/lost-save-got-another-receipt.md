# A save that a forced removal lost got another change's receipt

An independent tester (a model) of the operator's procedures partitioned a gateway with two members of a shard, and removed both by force.
They acknowledged a later save. The agent was opened on the other side, and the waiting save was reported as `applied` at the rival's position, or stayed `durable`.

**Cause.** The writer and the lookup matched outcomes to acknowledged saves by sequence alone. A writer whose segment was closed before its acknowledged end waited for ever.

**Fix.** An outcome carries its segment. A writer abandons its log if an acknowledged sequence is published from a later segment, or if its next segment
starts at one. It rolls when an outcome is late and a replica is removed, to find that out. The lookup checks the identity of a published change also after an
acknowledgement, and accepts a proof of absence. The save fails as `fenced`.

**Wrong guess.** With only that, the tester's script still got `durable`: callers prefer a durable receipt to an error. The error therefore withdraws the receipt.

**Not fixable.** The acknowledgement itself. Those three nodes cannot tell the partition from an outage of the sequencers, in which they must acknowledge.
The second removal needs `--accept-data-loss`.

**Cost.** A few bytes for each outcome, 8 MiB on each resolver, and a read of the history for outcomes that have left the resolvers' memory.

Tests: `TestLostSaveDoesNotGetTheOutcomeOfALaterWriter`, `TestSavePastTheCommittedEndFails`, `TestOnlyALossWithdrawsADurableReceipt`.
