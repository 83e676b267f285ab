# A rehearsed restore stopped the original cluster

**Found by** an independent tester (a model) of restores, as a lead. It then repeated on real processes.

**Symptom.** A backup was restored on other hosts, with an edited cluster file, while the original ran. The original reported lost commits, and served nothing.

**Cause.** The cluster file does not list nodes that `node add` created, so the copy kept such a node's address, and sent it the restored view. The node joined that history, and its own leader took that for lost commits.

**Fix.** A node takes another history's view unasked only from a sender whose address in that view is the one that it knows, or whom it does not know. Otherwise it polls its own sequencers.

**Limit.** Until its restore commits, the copy has the original's history ID and credentials, so an added voter accepts its Raft messages. Three runs with such a voter showed no harm, which proves no safety.
Refusing every sender with another address would break a rolling edit of the cluster file. The manual says to rehearse on hosts that cannot reach the original.

**Test.** `TestNodeJoinsNoRestoreOfASequencerAtAnotherAddress`. `TestKnownIssueVoterAcceptsRaftMessagesOfARehearsedCopy` shows the limit. The simulator routes by node ID, so it has no such fault.
