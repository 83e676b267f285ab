# A host was installed with the ports from before a move

**Found by** reading the procedures, and then repeated on real processes.

**Symptom.** All ports of one host were moved. A host that was then replaced from `prod/hosts/HOST/`, or added from an unedited `prod/cluster.toml`, started, and `cutlog status` exited 1 some seconds later.
With a current cluster file and a restart, the added host was healthy.

**Cause.** The cluster file is the only record of a moved port, and each host's file overrides the view. The procedure named `prod/cluster.toml`, but not the copies in `prod/hosts/`.

**Fix.** The procedure names them. The code is unchanged.

**Rejected.** A node could try the ports in its peers' views. But a rehearsed restore polls the original's added voters, so its nodes would [find the original again](copy-on-other-ports-reached-the-original.md).
Committing the addresses needs a command that moves a port.

**Cost.** None.

**Test.** `TestHostAndNodesAreAddedAfterAPortMove` follows the procedure.
