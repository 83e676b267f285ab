# After a restart during a restore, `serve` did not start a replaced log server

**Found by** a variation of an independent tester's script for [the replaced log servers that exited](restore-stopped-replaced-log-servers.md), with a gateway on each of their hosts.

**Symptom.** Those hosts were restarted while the restore waited. Their log servers never started again, and the advised overrides deleted the whole history.

**Cause.** The gateway saved a later copy's view, with the removal. The supervisor begins with the newest view that any node of its host has saved.

**Fix.** A node on an unconfirmed copy saves a view that newly removes a log server of its host only once its view is confirmed. [The other roles](restore-stopped-replaced-nodes-of-other-roles.md) followed.
The supervisor starts the nodes of the saved view before its first poll.

**Still open.** The removal may be in the host's copy itself, if the server was replaced before that host's turn. Deleting each `node.state` of the host then restores every position.

**Rejected.** Starting every removed log server whose directory is a copy. No leader ever confirms a removed node, so after any move or restore that would repeat at each start,
on a disk that may be damaged, and at an address that another node may have taken.

**Cost.** A node on a copy reads `node.state` for each new view until it is confirmed.

**Tests.** `TestCopySavesTheRemovalOfItsHostsLogServerOnlyOnceConfirmed`; `TestKnownIssueRestoreKeepsARemovalThatACopyHasSaved` shows the open case and the way around it.
