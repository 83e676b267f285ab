# A voter that kept running let former voters on copies publish

**Found by** rerunning the case of [removed voters on old disks](lost-commits-renumbered.md), which had passed before.

**Symptom.** Two removed voters started on copies, in a partition with a third that had missed its removal. Their side published another change at position 2.

**Cause.** Voters on copies must wait for every member. But a member counted as present once the leader had ever heard from it, so the rule held only if a restarted voter won the election.
The third voter still had every report from before the partition. Its reports of the other two were as old, and their votes could precede their first heartbeats.

**Fix.** A member that is down counts as absent. A gate query says whether its sender runs on a copy or an empty directory.
At first a silent voter still counted as being on its own disk. The simulator then elected the third voter with one copy, before the other had sent it anything.

**Cost.** A leader that is elected while silent voters and unconfirmed copies form a majority waits for the absent members, or for an override,
unless [a copy's gate has reached those voters](silent-voter-began-a-restore.md).

**Tests.** `TestSilentVoterMayRunOnACopy`, `TestLeaderThatCopiesElectBeforeTheirHeartbeatsWaitsForEveryMember`. The simulator's `injectFormerVoters` restarted every former voter, and now keeps one running in half of its runs.
