# The burst on 100 servers

**The questions, which one machine cannot answer:** which packets do 100 servers of 2 cores exchange in the campaign's burst, by kind and peer, with and without proxies?
And once there are fewer, and reads avoid slow machines, does the burst keep a p99 of 1 s there?

**The last questions:** on the same machines, how do the old and the new code compare? If 100 servers still miss, do 130 meet the brief, also with a slow indexer, a paused log server and a lost zone?
