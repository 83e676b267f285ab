# Revert did not list work that the reverted agent had overwritten

**Found by** an independent tester (a model) of the tools.

**Symptom.** An agent edited a file, another added to it, and the first wrote its original version again. `revert --agent` exited with 0 and listed nothing, while the other's work was in no file.

**Cause.** A path that equals its previous state only blocked its dependents.

**Fix.** It is listed, with exit code 3, if a reverted change replaced another change's new content. A revert since the listed position restores that content.

**Cost.** A deliberate overwrite is listed too.

**Tests.** `TestRevertListsWorkThatTheRevertedAgentOverwrote`.
