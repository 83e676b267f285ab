# A query reported a published change as durable

**Found by** an independent tester (a model) of the known limits.

**Symptom.** A query returned `durable` after another client had the outcome. With the indexers down, `cutlog outcome` exited 0 for a change that had lost 20 s earlier.

**Cause.** A lookup accepted any proof of durability: the gateway's own writer, another gateway, or even the leader's word that the change was cut, once the indexers had been silent for 500 ms.

**Fix.** A query also needs proof that the change was unpublished at some moment within it: the leader's linearizable description, or a response from every indexer.
Otherwise it waits, and ends as `unavailable`. Every interface uses that one lookup.

**Rejected.** Asking only the agent's group, or only the indexers that respond. A gateway on an isolated host cannot tell that from an outage in which the others have published nothing.

**Failed attempt.** The simulator showed restarted indexers denying a change that they had served. Waiting for any sequencer's head was not enough, because a restarted follower's is stale.
An indexer denies a change only after the leader has confirmed a head to its process.

**Cost.** A query of an unpublished change makes one round trip to the leader. With the sequencers and an indexer down at once, it is `unavailable`. f23ab09 promised `durable` there, so it is a known issue: by the argument above, no response is right in both cases.

**Tests.** `TestPublishedChangeIsNotReportedAsDurable`. The simulator checks every query, and has two mutants.
