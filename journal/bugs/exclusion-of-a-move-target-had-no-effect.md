# The advice to exclude a move's target looped under an allowlist `.gitignore`

**Found by** an independent tester (a model) of the write path.

**Symptom.** A sparse checkout refused a move beyond its prefixes again after the target was added to `.cutlog/exclude`. f23ab09 saved.

**Cause.** The search used the combined rules, in which `!*.go` overrides `.cutlog/exclude`.

**Fix.** It also applies `.cutlog/exclude` alone.

**Cost.** None.

**Tests.** `TestExcludedMoveTargetBeyondThePrefixesOverridesAnAllowlist`.
