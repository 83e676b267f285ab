# Revert advised a --force that had no effect

**Found by** an independent tester (a model) of the tools.

**Symptom.** For a file in which the reverted agent overwrote another's work, `revert` advised `--force`, which exited with 0 and neither changed nor named the file.

**Cause.** Such a file already has its previous state, and the message was the same for all listed files.

**Fix.** With or without `--force`, standard error names each such file and the command that helps. The advice to force counts only the other files.

**Cost.** None.

**Tests.** `TestRevertAdvisesTheCommandThatRestoresOverwrittenWork`.
