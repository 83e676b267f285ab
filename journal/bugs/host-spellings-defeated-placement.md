# Two spellings of a host counted as two hosts

**Found by** an independent tester (a model) of operations.

**Symptom.** `a.test` and `A.test` got two members of one shard, with a clean status.

**Cause.** Only `cluster init` ignored case.

**Fix.** Hosts and addresses are normalized before they are compared, and an added node takes the spelling that the view has. An existing shard of that kind is a problem.

**Cost.** A cluster file with that mistake is refused.

**Tests.** `TestSpellingsOfAHostAreOneFailureDomain`.
