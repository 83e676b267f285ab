# Status did not name lost content

**Found by** an independent tester (a model) of the core, as a lead.

**Symptom.** A change was cut from its header, and both holders were removed with `--accept-data-loss`. It was `applied`, and its read was 503. The status said only that
no peer had supplied a record, and the documented remedy was to start the shard's other members, which were removed.

**Cause.** A segment is marked as lost only while it has uncut records. The health did not tell a peer that is down from one that lacks the record.

**Fix.** A log server names a cut record that it and every peer lack, with its agent, and the section of docs/operations.md. `put --force` and `revert` were tried on such a file, and an export succeeded afterwards.

**Cost.** None. The problem stays listed, because the old version stays unreadable.

**Tests.** `TestHealthNamesAPublishedChangeThatNoServerHolds`.
