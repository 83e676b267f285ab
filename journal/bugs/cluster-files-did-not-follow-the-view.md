# The cluster files did not follow the view

**Found by** independent testers (models) of the manual and of the operator's tools, and by a reviewer (a model) who read the code.

**Symptoms.**

- After `replace-host` and the loss of every machine, a restore from the saved `prod/hosts/` waited for the removed host, and refused the new one.
- After `replace-host` and a restore, the next `replace-host` reused the removed nodes' IDs and names. The old file then gave the new nodes the removed host's addresses.
- Once every original host was replaced, a host with an empty disk polled the former hosts for ever.
- A new history omitted every added node and shard, and the archive from `set-archive`.

**Cause.** The membership had four copies, and no command updated the operator's. A file's address overrode the view's if the ID and the name matched.

**Fix.** `File.FollowView` derives a file from a view. The supervisor uses it for its record, and the commands that change the membership or the archive use it
for `prod/` and each host's directory there. The `node` commands find that directory through the CA file, as `token revoke` does. An address is overridden only if the host
matches too. A host with an empty disk also polls the members of its record. A bootstrap of running voters sends them all one host's membership.

**Decisions.**

- A repair alone changes no file, unless it removes a voter or a host. Hosts that are stopped in turn see different repairs, and their bootstraps would then differ.
- A rejoined node keeps its first ID in a derived file. Hosts without a sequencer keep their old file across a restore, and their nodes take their IDs from it.
- Writing the current membership into a new host's file was rejected earlier, because voters could get different initial states. [Those are now refused](voters-with-different-bootstraps-diverged.md).

**Limits.** A removed node of a remaining host returns in a new history, unless it was a voter or the file was rewritten for another cause.
If the membership has changed, and a repair runs between the stops of two hosts, their bootstraps are refused until they get the same file.

**Tests.** `TestEachHostIsReplacedByOneCommand`, `TestMembershipRecordHasAddedNodesAndTheArchiveButNoRepair`, `TestOutdatedFileDoesNotMoveANodeWithAReusedName`.
