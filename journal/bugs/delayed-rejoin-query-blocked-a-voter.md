# A delayed rejoin query blocked a voter

**Found by** 3 of 20,000 simulator seeds. After a restore, one voter stayed at `catching up` or `no leader` for ever. Nothing was lost.

**Cause.** A sequencer drops the Raft messages of a peer whose last gate query named commits that the state excludes. A voter on a late copy sends such a query,
discards its Raft state, and starts again within a millisecond. The first process's query then arrived after those of the second, and was the last one.

| Option | Result |
| --- | --- |
| Order the queries by their process ID | The ID is random. |
| Drop a message only if the last query came from the same process | Admits a process with lost commits whose own query was lost, although its predecessor on that disk was known. |
| **Judge a process by its own fence query if that was seen, and otherwise by the last query** | A Raft message names its sender's process already, and fence terms are ordered. |

**Test.** `TestDelayedQueryOfAnEarlierProcessBlocksNoVoter`, with a mutant.
