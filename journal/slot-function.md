# The slot function, by load balance

The three candidates were computed on the campaign's 2 million paths and 400,000 of its targets; no cluster ran with the other two. Slots go to the groups in turn.
The ranges are the best case, 128 with equal file counts, which needs the tree in advance or splitting later. A figure is the busiest group's load over the mean.

| Slots by | Groups | Files | Edits | Edited bytes | One build: median, worst |
| --- | --- | --- | --- | --- | --- |
| **directory hash** | 4 | 1.12 | 1.12 | 1.12 | 1.05, 4 |
| | 16 | 1.33 | 1.34 | 1.34 | 1.20, 16 |
| whole-path hash | 4 | 1.00 | 1.01 | 1.02 | 1.01, 1.02 |
| | 16 | 1.01 | 1.02 | 1.06 | 1.03, 1.06 |
| path ranges | 4 | 1.00 | 1.03 | 1.03 | 1.25, 1.25 |
| | 16 | 1.00 | 1.05 | 1.08 | 5, 5 |

Ranges put every build on three or four groups. The directory hash suffers from the three directories of 50,000 files, each of which lies in one slot:
with 16 groups the busiest has a third more edits than the mean. The whole-path hash balances best, but listing one directory would take a request to each group and a seek in all 128 slots.
The directory hash stays for that reason. If the busiest indexer limits a cluster, the whole-path hash would give it up to 30% more capacity.
