# `redact` failed if the retention advanced while it planned

**Found by** `TestPromisesHoldInCombination`, which then repeated the command. It was a known issue.

**Cause.** The plan reads the retention once, and then the history from its oldest position. A step of the retention in between expires that position.

**Fix.** The plan starts again if it meets `position_expired` and the generation has changed. The combined test no longer accepts that error.

**Test.** `TestRedactionPlanSurvivesConcurrentCollections`.
