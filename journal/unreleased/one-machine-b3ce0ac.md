# Additions to [one-machine-b3ce0ac.md](../one-machine-b3ce0ac.md)

**Not in the product.** Commit d47d5f4 has the code that this entry describes; the other commits that it names may not be in the history.

## Failover after the merged timeouts

The same benchmark ran for both commits side by side, three times. The worst run of db93ff6 is at most 6 ms slower than that of 85212ec, for every fault.

| Node | Fault | Longest outcome, ms: 85212ec | db93ff6 |
| --- | --- | --- | --- |
| Log server | pause | 14; 11; 22 | 12; 14; 17 |
| | kill | 14; 15; 16 | 13; 12; 17 |
| Aggregator | pause | 10; 10; 17 | 12; 9; 16 |
| | kill | 13; 9; 10 | 19; 13; 13 |
| Indexer, with its resolver | pause | 862; 13; 851 | 112; 112; 112 |
| | kill | 110; 12; 123 | 112; 110; 90 |
| Sequencer leader | pause | 137; 143; 154 | 142; 139; 150 |
| | kill | 26; 29; 22 | 30; 22; 28 |
| Sequencer follower | pause | 13; 13; 10 | 12; 17; 12 |
| | kill | 9; 67; 21 | 30; 65; 21 |
| Gateway, with HTTP agents | pause | 270; 304; 267 | 258; 280; 273 |
| | kill | 23; 50; 41 | 24; 30; 41 |
