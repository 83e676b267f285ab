# A voter that was bootstrapped by mistake never joined an upgraded cluster

**Found by** an independent tester (a model) of operations.

**Symptom.** It waited at the start gate for two healthy voters, for ever. In a cluster that the same release had created, it joined.

**Cause.** The gate ignores a peer whose state another release bootstrapped. That separates histories without an ID, but it also applied after a majority had given the voter the ID.

**Fix.** A voter that has the history ID, and only a bootstrap's state, uses that history's bootstrap version. It has no cost.

**Test.** `TestVoterThatIsBootstrappedByMistakeJoinsAnUpgradedCluster`.
