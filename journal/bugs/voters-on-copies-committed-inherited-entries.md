# Voters on copies committed a deposed leader's proposals while they waited

**Found by** the simulator, in seed 36586 of 5be35d0.

**Symptom.** An isolated leader logged a view that it could not commit. The other voters committed another view with that version, and all three were replaced.
Two then started on older copies of their disks and elected the isolated one. It reported that it waited for the members, and yet applied its own view 26.

**Cause.** The wait was part of the takeover, which begins once the leader has committed its first entry. In Raft that commits every earlier entry of its log.
Each voter offers the views and sends the cuts that it applies, and a node that has seen nothing later accepts them. So the observer was right: a resolver on that side
could give a published position to another change. A scripted test showed the cut reach a watcher.

**Fix.** A new leader with unapplied entries evaluates the same wait first, and ignores the acknowledgements of its first entry while it lasts. `override-gate` ends it as before.

**Still open.** A witness that has seen more than the applied state also ends the wait, because the finding that [stops the cluster](lost-commits-renumbered.md) is a later entry.
The inherited entries are then published just before the stop, or without one if the witness has seen only a prefix of them. Nodes that know of a voter's removal send it no heartbeat. Three designs were considered, and none was built:

- Never commit if a witness has seen a term that the log lacks. The finding would not be stored, and the other nodes would not stop.
- Apply, but publish nothing until the term has begun. A voter that restarts cannot tell such state from other state, so the store would need the last confirmed cut and view.
- Log the finding first, commit it together with the inherited entries, and publish nothing while the log holds it. A follower may learn that they are committed before it has the finding, and a later leader may truncate that.

**Failed attempt.** The first version waited in spite of such a witness. In seed 2195 a member was gone, so the loss was never recorded, and the other nodes kept serving.

**Cost.** The wait uses the members of the applied view,
so it can name a node that one of those entries removes, and then needs `override-gate`. An election without copies is unchanged.

**Tests.** `TestVotersOnCopiesPublishNoInheritedCutWhileTheyWait`, `TestOneWitnessStopsVotersOnCopiesWithInheritedEntries`, `TestKnownIssueVotersOnCopiesPublishAnInheritedCutBeforeTheyStop`,
and in the simulator `TestFormerVotersCommitNoProposalOfADeposedLeader` with its mutant.
