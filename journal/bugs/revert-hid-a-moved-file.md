# Revert did not list a created file that was moved

**Found by** an independent tester (a model) of the tools.

**Symptom.** One agent created a file, and another renamed it. The revert of the first exited with 0 and listed nothing, while the file stayed at its new path.

**Cause.** A path that was absent before and after needed no restoration, so it only blocked its dependents.

**Fix.** It is listed, with exit code 3, if the deleting change created another path or wrote the same content to one. Listing every deleted file was rejected: deleting a bad file and its call is a complete revert.

**Cost.** An unrelated creation in that change also lists the file. A move whose copy and deletion are two changes is not listed.

**Tests.** `TestRevertListsACreatedFileThatAnotherAgentMoved`.
