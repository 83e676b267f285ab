# Restoring a copy without a history ID ends newer tokens

**Found by** an independent tester (a model) of backups, restores and upgrades.

**Symptom.** After a restore of a copy from e4d9ce4 or 1a5332c, tokens that the cluster had created since its upgrade got 401. The manual said that tokens stay valid.

**Cause.** Their key derives from the root of the history ID. Such a copy has none, so its leader draws a new one, as at the upgrade.

**No fix.** The restore has erased the former root from every data directory, and a token does not name it. Accepting tokens of any root would
keep them valid after a new bootstrap too, which [must end them](revoked-token-valid-after-bootstrap.md). The manual was wrong, and now says which tokens to create again.

**Cost.** None. The refusal is safe, and `admin.token` still works.

**Tests.** None is added: this is the rule for a new history.
