# A spare never replaced one of four voters

**Found by** an independent tester (a model) of operations.

**Symptom.** The status said that no spare was ready.

**Cause.** The replacement shared the rule of `node remove`, for which three remaining voters are complete.

**Fix.** A replacement always promotes a spare.

**Cost.** None.

**Tests.** `TestSpareReplacesOneOfFourVoters`.
