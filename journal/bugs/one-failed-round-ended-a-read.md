# One failed round of calls ended a read of doubtful content

**Found by** `TestRelayedReadNamesAnUndecodableVersion`, once, at a load average of 460 on 32 cores. It did not repeat in about 25 runs on one busy core.

**Symptom.** A read of an undecodable version through relays got 503 `no reachable indexer has valid content`, long before its timeout of 30 s.

**Cause.** After content fails to decode, the reader makes exactly one call to each member and relay, and gave up if none of them gave content or a verdict. Every other read repeats its calls.
Which call failed in that run is unknown.

**Fix.** The round is repeated five times, over 3 s, with the current relays.

**Cost.** A read that no member can serve fails 3 s later.

**Test.** `TestReadOutlastsOneRoundOfFailedMembers`.
