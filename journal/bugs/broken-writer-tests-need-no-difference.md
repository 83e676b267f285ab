# Two broken-writer tests could pass without a differing replica

**Found by** an independent reviewer (a model) of the tests. They accepted any refusal of the third record, so no replica had to hold another record than the other two.

**Fix.** An attempt counts only if two acknowledgements have different running hashes, and the tests continue until each replica has had eight. Sending the differing record first was rejected: a peer may copy it, and then it wins.

**Cost.** More attempts on a slow machine. The change is in `splitRecords`.
