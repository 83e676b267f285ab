# After a partial recovery, a resolver joined two chains of records

**Found by** the simulator, in one of 8,000 seeds, after [recovery without one holder](uncut-change-waited-for-its-other-holder.md) was added. Two resolvers had different changes at one position.

**Cause.** A broken writer gave replicas B and C one record 3, and A another. Resolvers received B's header. B lost its disk, C was down, and the recovery filled B from A, through record 4.
An aggregator forwarded only header 4, and a resolver appended it to the other header 3. The cut's hash matched at 4. Until then, every agreement of two replicas had been on one chain, so pushed headers carry no link.

**Fix.** A sealed replica pushes no headers, and an aggregator drops headers that it can see not to continue those that it forwarded. Resolvers then fetch them, and a fetch checks the link.
A link in every report would be the complete rule, at 8 bytes for each segment of each report. It was not built, so by reasoning a report that is delayed past a whole recovery could still do this.

**Cost.** One fetch of headers after a recovery.

**Tests.** `TestHeadersThatDoNotContinueTheForwardedOnesAreDropped`. The seed passes with both changes; the replica's change has no test of its own.
