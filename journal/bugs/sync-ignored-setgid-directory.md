# `sync` ignored a setgid directory

**Found by** an independent tester (a model) of the checkout fixes.

**Symptom.** A new file did not get the group of its setgid directory.

**Cause.** New files are created in the staging directory, and a rename keeps the group.

**Fix.** `sync` and `restore` set the group before the rename.

**Cost.** One `stat` for each new file.

**Test.** `TestNewFileInheritsTheGroupOfASetgidDirectory`, as root.
