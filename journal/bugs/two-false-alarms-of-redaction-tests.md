# Two tests reported a leak that was none

## A read after `redact` succeeded

**Found by** `TestPromisesHoldInCombination`, once: a read of `d0/a` at position 560 succeeded just after the redaction of 39 to 631 had purged every node. That run's record was not kept.

**Wrong guesses.** A cache of a gateway or a proxy, a shared load in flight, and a node that repair had just added. Each path checks the view's redactions, or is waited for.

**Cause.** One in 24 of the workload's puts of the `d0` paths is empty. An empty version has no content, so a redaction omits it, and it stays readable. The checker expected every version in the range to fail.
The test rarely selects those paths, because it needs an applied put, and they are mostly directories. A copy that redacted their last 40 puts showed the same message in its first such redaction: for the one empty put, and for no other.

**Fix.** The checker exempts an empty version. `TestVerifierRejectsWrongRemovalsAndSuspensions` requires that a version of one byte still fails, and `TestEmptyVersionStaysReadableAfterRedaction` fixes the product's behavior.

## `TestEveryInterfaceAfterRedaction`

It failed in CI, and a reviewer (a model) found two more defects.

| Defect | Fix |
| --- | --- |
| It expected the result as the last line of both streams. After 3 s, a line of progress follows on standard error. | The fixture drops those lines, for all tests of the package. |
| It ignored `not purged` for a node that was merely slow. | `redact` now waits for such a node, or fails. |
| Its late save was a delta only while the cache, which all parallel tests share, held the base. | Its clients have their own caches. |
