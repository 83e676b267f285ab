# A restore stopped log servers that were members of the restored cluster

**Found by** an independent tester (a model) of the operator's procedures.

**Symptom.** The sequencers were copied first, and spares replaced log servers later in the same backup. At the restore, the replaced servers exited as removed at every start.
With two of them the shard took no saves. With three, the overrides that the status advised deleted the whole history.

**Cause.** A later copy offered them the view with their removal, which the restore was about to discard. They saved it, and only another bootstrap supersedes a saved removal.

**Fix.** A log server on an unconfirmed copy neither saves nor obeys its removal until a node with a confirmed view of the same history responds. Meanwhile it reports its records, and then joins the restored history.

**Failed attempt.** That alone stalled the restore if the sequencers started first. They took the same view, and the leader then sent no query to a removed node. An unconfirmed copy now dials those too.

**Cost.** A removed log server that starts on a copy keeps running while the cluster has had no leader. [The other roles](restore-stopped-replaced-nodes-of-other-roles.md) followed.

**Tests.** `TestLogServerOnACopyOutlastsARemovalThatTheRestoreDiscards`, `TestOnlyAnUnconfirmedCopyDialsARemovedNode`. The simulator has no node runtime that exits.
