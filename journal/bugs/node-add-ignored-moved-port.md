# `node add` ignored a moved port

**Found by** an independent tester (a model) of operations.

**Symptom.** It refused the freed address and accepted the used one.

**Cause.** The leader compared with the addresses of the bootstrap.

**Fix.** It compares with those of its cluster file.

**Cost.** None.

**Tests.** `TestAddedAddressIsComparedWithMovedPorts`.
