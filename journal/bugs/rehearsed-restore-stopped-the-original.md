# A rehearsed restore stopped the original cluster

**Found by** an independent tester (a model) of restores, as a lead. It then repeated on real processes.

**Symptom.** A backup was restored on other hosts, with an edited cluster file, while the original ran. The original reported lost commits, and served nothing.

**Cause.** The cluster file does not list nodes that `node add` created, so the copy kept such a node's address, and sent it the restored view. The node joined that history, and its own leader took that for lost commits.

**Fix.** A node takes another history's view unasked only from a sender whose address in that view is the one that it knows, or whom it does not know. Otherwise it polls its own sequencers.

That left the copy's other messages. Until its restore commits, it has the original's history ID and credentials, so an added voter accepted its fences and Raft messages. On real processes, the original again stopped with lost commits.
Refusing every sender with another address would break a rolling edit of the cluster file, and hosts that know each other by different addresses.

So a handshake now names the sender's boot ID, and says whether it runs on an unconfirmed copy. For a copy, or an address that differs, the receiver asks for the boot ID at the address that it knows.
It refuses another process. If nothing responds there and the address differs, it refuses a sequencer or a copy. The port that a copy announces is not followed, or the copy would stand in for an original that is down.
A first version followed that port once the copy had committed its restore, and the original stopped in some runs. A port from another history is now ignored too.

**Still open.** Before the restore commits, the copy's gateway gives its clients the original's history ID and the added nodes' addresses. A tag that such a client set appeared in the original.
Withholding the view would also block `override-gate`. `TestKnownIssueClientOfAnUnrestoredCopyReachesTheOriginal` shows it.

**Limit.** A snapshot whose restore is not [declared](../../docs/restore-copies.md#restore-a-copy) does not know that it is a copy. On other ports of the same host, while the original node is down, it looks like a port move.

**Cost.** One request for each such peer and boot. If that request gets no response, a handshake waits 2 s, or 10 s before a refusal. With 2 s for both, a heavily overloaded machine refused its own sequencers.

**Tests.** `TestNodeJoinsNoRestoreOfASequencerAtAnotherAddress`, `TestAddedVoterAcceptsNoMessageOfARehearsedCopy`, `TestStreamIsAcceptedOnlyFromTheProcessAtTheKnownAddress`. The simulator routes by node ID, so it has no such fault.
