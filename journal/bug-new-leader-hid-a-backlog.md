# A new leader's status hid a backlog

**Found by** the simulator, in seed 37861 of 5be35d0.

**Symptom.** The status listed no problem, a log server failed, and 15 s later an acknowledged save still had no position.

**Cause.** Neither the failure nor a stall: that server was in another shard, and the resolvers were at the head. The faults had left about 5,900 of 6,384 acknowledged saves uncut, most in closed segments.
Under the seed's limits (2,000 bytes of headers, 1,000 bytes in a response) they got about 80 positions a second throughout.
The status lists such segments after six announcements of their ends, about 3 s. Each leader counts from 0, and this one was 1.5 s old.

**Fix.** A leader lists at once the uncut segments that were closed before its term. The simulator's check is unchanged.

**Still open.** The status does not list open segments whose saves wait for a cut. While the header budget is full, the segment that was cut last tends to be fetched first again,
so one agent's backlog delays the others': here one segment got 69% of the fetched runs.
The leader does not know an open segment's tail, and a log server rarely asks for the cut of a tail that moves. So a fix needs the age of the oldest uncut save from the resolvers,
and a threshold that a healthy burst does not reach. It was not built. The case has been seen only in the simulator.

A backlog of copying is a different case, and could not be reproduced: a replica that lacks records of an open, uncut segment is degraded within a second, from its peers' tails.

**Cost.** After an election the status can list a recently closed segment until its cut.

**Tests.** `TestNewLeaderListsUncutClosedSegmentsAtOnce`, and in the simulator `TestNewLeaderListsABacklog` with its mutant.
For open segments, `TestHealthListsMissingRecordsOfAnOpenSegment` and the expected failure `TestKnownIssueStatusOmitsUncutSavesOfAnOpenSegment`.
