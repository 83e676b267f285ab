# A forced removal preceded the recovery

**Found by** an independent tester (a model) of combined faults.

**Symptom.** With one replica lagging and one damaged, `node remove --force` of the third lost 17 acknowledged saves without `--accept-data-loss`.

**Cause.** The leader predicted from boot IDs that the open segments could be recovered. Only a seal reveals such damage.

**Fix.** The removal first recovers those segments, while the client retries. It is refused once a recovery has taken 5 s.

**Cost.** One recovery before the removal.

**Tests.** `TestLastCopyInAnOpenSegmentIsNotRemovedByForce`, `TestForcedRemovalOfAPossibleLastHolderNeedsConsent`.
