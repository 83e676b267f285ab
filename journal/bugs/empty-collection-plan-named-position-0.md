# `gc --before 0` planned to keep "position 0"

**Found by** an independent tester (a model) of the archive.

**Cause.** The command printed the retention's oldest position, which is 0 until the first collection. Positions begin at 1.

**Fix.** It prints at least 1. **Cost.** None.

**Test.** `TestPlanThatExpiresNothingNamesTheFirstPosition`.
