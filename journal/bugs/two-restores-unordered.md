# A disk from between two restores stopped the cluster

**Found by** an independent tester (a model) of restores.

**Symptom.** One backup was restored twice. When a node returned with a directory from between the two, the cluster reported lost commits, or joined the abandoned history.

**Cause.** Nodes order the histories of one bootstrap by view version, and both restores added the same constant to the copy's version.

**Fix.** A restored view's version is at least the leader's time in microseconds. A counter cannot work: the second restore erases all that the first has stored.

**Limit.** The bug remains if the clock at the second restore is behind the time of the first. A disk from between them then stops the cluster with "lost commits", and [the voters keep their state](one-sequencer-made-voters-discard-their-state.md).
Five designs were examined, and none was built:

| Design | Why it fails |
| --- | --- |
| Follow the history that most voters have | A minority from an earlier restore with a later clock looks the same as a majority that was rolled back to an earlier restore. That majority may lack commits of its own history, and must stop. |
| Count restores in the ID | Two restores of one copy have the same count. |
| Record the last restore beside the credentials | Clocks differ most when the hosts do, and new hosts lack the record. |
| Take the highest or the median of the members' clocks | The highest lets one fast clock at the first restore cause the bug. Neither helps if all clocks at the second are behind. |
| Outrank the disk if the leader has run ever since it committed its restore | It ends with that process, and old disks return later. A restore on other hosts may also have followed this one. |

No rule can be right in every case. Restores A and B of one copy, with given clocks, write the same bytes in either order. So the nodes cannot tell a cluster on the later
history, with one disk of the abandoned one, from a cluster that was rolled back to the abandoned one, with one disk of the later. The second must stop, so both do, and nothing is lost.

**Cost.** View versions have 16 digits after a restore. They stay below 2^53, which JSON parsers hold exactly.

**Test.** `TestDiskFromBetweenTwoRestoresJoinsTheSecond`, and `injectRestores` in the simulator. `TestKnownIssueRestoreWithAnEarlierClockRanksLower` shows the limit.
