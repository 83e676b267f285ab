# The promise check read a killed command's warning as its error

- **Found by** the developer (a model) of listing batches: `TestReadTierPromisesHoldUnderFaults/dedicated` failed in 2 of 42 runs. The first failure's message was not kept.
- **Symptom.** One violation near the end of the run: `cutlog log --path` had "failed" with `not_found`.
- **Cause.** `log` warns with that code about a path that does not exist, and succeeds. The end of the run kills the running commands. The driver took the last message of any unsuccessful command for its error.
  That the command was killed is inferred: its last message was the warning, and a failure would have printed another.
- **Fix.** A command that the run has killed has an unknown result. The product is unchanged.
- **Test.** `TestWarningOfAKilledCommandIsNoResponse`.
