# A new leader's status hid a backlog

**Found by** the simulator, in seed 37861 of 5be35d0.

**Symptom.** The status listed no problem, a log server failed, and 15 s later an acknowledged save still had no position.

**Cause.** Neither the failure nor a stall: that server was in another shard, and the resolvers were at the head. The faults had left about 5,900 of 6,384 acknowledged saves uncut, most in closed segments.
Under the seed's limits (2,000 bytes of headers, 1,000 bytes in a response) they got about 80 positions a second throughout.
The status lists such segments after six announcements of their ends, about 3 s. Each leader counts from 0, and this one was 1.5 s old.

**Fix.** A leader lists at once the uncut segments that were closed before its term. The simulator's check is unchanged.

**Open segments.** The status did not list open segments whose saves wait for a cut. While the header budget is full, the segment that was cut last tends to be fetched first again,
so one agent's backlog delays the others': here one segment got 69% of the fetched runs.
The leader does not know an open segment's tail, and a log server rarely asks for the cut of a tail that moves. We first expected the resolvers to report the oldest uncut save,
but they do not know the saves whose reports never arrive. Now a log server samples one durable record of each open segment. If it has not learned of its cut after 5 s, it asks three sequencers in turn, and then lists it.
The first version took any record that a peer had reached for durable, and four seeds with a writer that sends different records never got a clean status; it now compares hashes, in every round, because seed 707 lost the agreeing peer's disk.
That costs a healthy cluster at most one more queried ID for each busy segment and replica in 5 s. The order of the fetches is unchanged.

A backlog of copying is a different case, and could not be reproduced: a replica that lacks records of an open, uncut segment is degraded within a second, from its peers' tails.

**Cost.** After an election the status can list a recently closed segment until its cut.

**Tests.** `TestNewLeaderListsUncutClosedSegmentsAtOnce`, and in the simulator `TestNewLeaderListsABacklog` with its mutant.
For open segments, `TestHealthListsMissingRecordsOfAnOpenSegment` and `TestStatusListsABacklogOfAnOpenSegment`, with two mutants.
