# A sequencer that never started hid a majority on one host

**Found by** an independent tester (a model) of the documented promises.

**Symptom.** A fourth sequencer was added and never started, and a fifth was added beside the first. Two of the four voters then shared a host, whose loss stopped ordering.

**Cause.** `node add` counted the fourth as a voter.

**Fix.** It also checks the group without the joining voters of other hosts. A check at the removal of the fourth would be too late, because the fifth already votes.

**Cost.** A host's second voter can be added only after the voters that balance it have joined.

**Test.** `TestSecondVoterOfAHostNeedsAMajorityThatVotesElsewhere`.
