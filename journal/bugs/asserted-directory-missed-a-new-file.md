# `--assert DIRECTORY` missed a new file

**Found by** a model that compared the manual with the promises; it was a documented limit.

**Symptom.** The save applied although another agent had added a file to the directory.

**Cause.** It asserted only the files that the checkout had.

**Fix.** The save lists the directory at the head, and asserts the absence of each file that the checkout lacks, so it loses.

**Still open.** A file that is added between that listing and the save's position is missed. Closing that needs an operation that asserts a directory, in the resolver and the stored format.

**Cost.** One listing for each asserted path.

**Test.** `TestAssertedDirectoryLosesToAnAddedFile`.
