# Where the time goes at full size

**The question, which one machine cannot answer:** when 100 servers of 2 cores carry the whole campaign load with an archive, what do the machines do, and what do saves wait for?
On loopback a packet costs a few microseconds and no node is ever far away, so shares that are measured there may not hold.
