# A move of one host during a broken link began a restore

**Found by** an independent tester (a model) of restores.

**Symptom.** One host of three started on a copy of its directory, while the other two could not reach each other. Ordering stopped until the link returned.
If that host had half of the nodes, a restore began, and after a crash it dropped 8 to 10 acknowledged saves.

**Cause.** [An earlier fix](silent-members-counted-as-witnesses.md) counted a silent voter as a possible copy. That was meant to cause a wait, but the same count decided the restore.

**Fix.** A restore needs a majority of the voters to have reported a copied or empty directory. Gate responses name their sender's origin, and the second round's query says
whether a majority was in place. So the moved voter tells the leader about the voter that the leader cannot reach.

**Rejected.** Trusting the silent voter's last heartbeat, or waiting only briefly: either lets former voters on copies publish again.

**Tests.** `TestSilentVoterNeverCompletesTheMajorityOfARestore`, and the simulator's `injectVoterMove` with its mutants.
