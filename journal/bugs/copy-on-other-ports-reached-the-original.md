# A copy on other ports connected to the running original

**Found by** an independent tester (a model) of restores.

**Symptom.** A backup was started beside its original, on other ports of the same hosts. The nodes of both clusters mixed, and the copy never served.

**Cause.** Since [the fix for port moves](port-move-of-several-hosts-stopped-ordering.md), a node whose peer refuses a connection also tries the port in its `node.state`.
In a copy, that is the original's port.

**Fix.** A node on a copied directory uses no former addresses, and deletes those that were copied.

**Cost.** A host that moves its data during a port move does not find the peers that have yet to restart.

**Test.** `TestCopiedDirectoryKeepsNoFormerAddresses`.
