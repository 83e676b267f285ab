# Second reading of the tests that the fixes after d2fef215 changed

The reader is a model that wrote none of the changes. It read every removed or altered line of the Go tests and the simulator, and ran eight tests again with their former set-up or assertion.

The rule: a fault test's limits, timing, workload and seed are never loosened. A test of a removed mechanism keeps its scenario and asserts the new rule.
An import's result may become a conflict only where the facts do not decide the merge, and never for an export that upstream took whole.

## Loosened

| Change | Verdict |
| --- | --- |
| The merge model's limit of 30% conflicts became git's share plus 6 points, widened for small samples. | At the default 37 imports that permitted 38%. The product has 9 (24%), so the 30% is back beside the new limit. |
| Agents' revert of a whole squash without trailers became a conflict. 11 tests now pass `--on-conflict store`, two list one more path, and two tests of `merge=union` keep the trailers instead. | Against the rule, and the product fails the former assertions. No work is lost. |
| `TestImportAcceptsThatUpstreamRevertedARevert` expects a conflict. | The same. Upstream has merged the export with the revert, so ancestry decides. Since fixed: the test expects no conflict again. |

The last two came from [the import's own rule](import-evidence.md), which makes a conflict of every change that a side made and undid. `TestKnownIssueImportConflictsAfterAWholeExportAndARevert` runs the squash, for which no fix was tried.

## Accepted: the git tests

| Change | Why |
| --- | --- |
| A conflict after `redact`, after `merge -X ours`, for an edit without an export, and for another repository's file that upstream added and deleted | A version is missing, or upstream took no whole export of that file. Each still asserts the former tree after a side is chosen. |
| Another tree after a side is chosen (three tests) | Only the conflicting hunk loses now, so more of the other side's work stays. |
| `TestCollectionKeepsTheHistoryOfAnUnfinishedImport` edits another file. | Its former filler was a collected revert, which conflicts. `TestImportKeepsARevertWhoseHistoryWasCollected` asserts that. |
| `TestImportKeepsADeletionThatPrecedesAnotherRepositorysImport` adds other content. | A new upstream file that equals one which agents created and deleted now conflicts, unless it is empty. It may be a renamed patch, but an unrelated file gets the conflict too. |
| `--skip-unexportable` (six tests) | Half also assert the new refusal. That refusal names no command, so `TestExportNeverLacksAFileThatDoesNotDecode` reverts by hand. |
| One more commit in an export; a rename's deletion is saved with its put | The scenarios stay, and assert the new rules. |
| The model's workload and oracle | It adds a seed, shallow clones, a second repository, relands and edits in review. A line is contested only until the next import. Two exemptions are new: an added line that the last import already had, and a line that agents' revert has put into two files, which cannot be traced. |

## Accepted: the others

| Change | Why |
| --- | --- |
| One resolver's head suffices for a checkpoint, in the harness and the simulator's observer. | That is the new rule. A disagreement still blocks, and a scripted test with two mutants requires the wait for the second head. Random seeds no longer check that wait. |
| `TestLeaderStopsUnlessItHasMarkersCheckpoint` lets the successor record lost commits instead of stopping. | The former assertion fails. Both endings refuse to continue, and the test still requires that nothing is uploaded. |
| The hold without a copy; the fault in the scrub's test; `CheckAccess`; the order of restore points; purges | Each keeps its scenario, and asserts the new rule. |
| `TestBackupFailsUntilAnObjectWithoutACopyIsPutBack` empties the indexers. | Their caches were copies. |
| `loseAfterRemoval` lets the archive's reads succeed. | It first requires that the removal waits, and checkpoints still fail throughout. |
| `observeDeletion` ignores unmounted objects; `checkRedactedArchive` permits points from before the secret. | No node deleted the former. The observer now fails if a purge drops one of the latter. |
| `TestArchive` has a sixth ending, and `raceWithCopy` aims half of its runs at the marker. | Faults were added. Each earlier ending has a sixth of those seeds instead of a fifth. |
| Mutants with new text | Each still breaks the same rule. The reader did not run them. |
| `--assume-stopped` in test/retention and test/promises | The nodes' disks are checked as before. test/promises names every node, so it never sees the new refusal. |
| `checkRemoved` exempts empty versions. | They have no content, and a test shows that one byte is still caught. |
| `TestRebaseStopsAtAnExpiredSequence` restores the base's content. | The former case is now a conflict before anything is sent, as the client documents for a change that does not merge. The assertions are unchanged. |
| A move of a deleted file conflicts, so one test's new file has other content. | The old test asserted the bug. |
| Notes replace patches without a base; quoting, wording and the cluster version; a private cache; no progress lines | The assertions are as exact as before. |
| Two exceptions and a restart left test/promises; one verdict must survive a restore; tests of hosts, mounts and addresses were extended; `TestTutorial` moved. | As strict, or stricter. |

## Changed after that reading

A model that wrote neither the fixes nor the tests made these changes, after a full run of CI had failed on them.

| Test | Change |
| --- | --- |
| `TestRevertNeitherMergesNorRestoresAnUndecodableVersion` | A forced revert dropped the later edit of a version that does not decode. The test now requires the refusal, and that the edit stays. |
| `TestSyncKeepsALocalEditWhoseBaseAndRuleFilesDoNotDecode` | It first requires the new error for both rule files, and repairs them. Its former assertions follow. |

Two testers' scripts for earlier bugs stop at a refusal that they did not expect. Both show no bug once they accept it.
One imports a squash without trailers after agents deleted its file, which now exits with 3. The other exports a path of 4,096 bytes, which now needs `--skip-unexportable`.
