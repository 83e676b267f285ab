# Removed log servers acknowledge behind a partition

**Found by** an independent tester (a model) of the operator's procedures. It is a limit: `--accept-data-loss` now needs `--assume-stopped` with the server's name.

**Symptom.** A gateway and two members of a shard were cut off, and both members were removed with `--force --accept-data-loss`. They acknowledged a later save, which was lost.

**No fix keeps the guarantees.** Take an open agent and two of its replicas, which hear only each other from some time on, in two runs:

1. The sequencers and the third replica are down. [Acknowledgements must continue](../../docs/guarantees.md#failures), without a time limit.
2. The other nodes run behind a partition, and the operator removes the two replicas.

The three processes receive the same messages in both, so they acknowledge in both. The other side cannot tell the second run from the destruction of two machines,
which is the case that the forced removal exists for. So it must close the segment without them, and a later writer takes the save's sequence.

**Options.**

| Option | Verdict |
| --- | --- |
| Acknowledge only under a lease from the leader, which a removal waits out | Every outage of the sequencers that outlasts the lease stops acknowledgements. |
| Let the third replica renew that lease too | It stops the first run, and fails if all three are removed. |
| Wait until the removed servers confirm | A destroyed machine never does. |
| Publish the save after the partition | Its sequence may have a position already, with another change. |

**What holds.** The removal needs `--accept-data-loss`. A writer or replica that learns of it completes no further quorum, and the save [gets no other change's outcome](lost-save-got-another-receipt.md).

**Tests.** `TestSaveOnRemovedLogServersThatStillRunGetsNoPosition`, `TestAcceptingDataLossNeedsTheServerNamedAsStopped`; the simulator's fault `removeRunningReplicas`, with two mutants.
