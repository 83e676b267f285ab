# A CA file with a byte order mark was refused

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** The command line and Go said that it "holds no PEM certificate". Python accepted it.

**Cause.** Go's decoder needs `-----BEGIN` at the start of a line.

**Fix.** `readPEMFile` drops the mark, for certificates, their keys and the cluster key.

**Cost.** None.

**Test.** `TestPEMFilesWithAByteOrderMarkLoad`.
