# A restore stopped an indexer or gateway that was a member of the restored cluster

**Found by** an independent tester (a model) of restores.

**Symptom.** The only indexer or gateway was copied, and replaced later in the same backup. At the restore it exited as removed, at every start.

**Cause.** It obeyed and saved a later copy's view. The fixes for [the node itself](restore-stopped-replaced-log-servers.md) and for [its host's other nodes](supervisor-skipped-a-restored-log-server.md) covered only log servers.

**Fix.** Both cover every role but the sequencer. A removed sequencer still exits at once: if the voters were replaced during the backup, its successors' copies may be the ones that restore.

**Still open.** A node that starts empty saves the view that it finds. If that removes another node of its host, and `serve` restarts before the restore commits, the remedy for a saved removal applies.

**Cost.** A removed node that starts on a copy keeps running while the cluster has had no leader.

**Tests.** `TestRestoreDiscardsALaterCopysViewOnAGatewayAndAnEmptyNode`, `TestCopySavesTheRemovalOfItsHostsLogServerOnlyOnceConfirmed`.
