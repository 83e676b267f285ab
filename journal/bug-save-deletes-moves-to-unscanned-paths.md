# `save` deletes a moved submodule, and a file moved outside the prefixes (open)

**Found by** an independent tester (a model) of checkouts and tools.

**Symptom.** `save` publishes only the deletion, and exits with 0. The submodule gets no warning.

**Cause.** The scan lists neither empty directories nor files outside the prefixes, so the check for split moves sees no target.

**Not tried.** A refusal for equal content outside the prefixes would also stop a plain deletion beside a backup copy. The inode and birth time would decide both cases, if records always had them.

**Tests**, as expected failures: `TestKnownIssueSaveDeletesAMovedSubmodule`, `TestKnownIssueSaveDeletesAFileMovedOutsideThePrefixes`.
