# Collection on the indexers

## Problem

`gc --before N` must remove every expired byte from the archive's slot tables and from the indexers' disks, while saves, reads and checkpoints continue.
A retained put can be a delta on an expired one, and a removed row looks like an absent file.

## The archive

| Option | Verdict |
| --- | --- |
| Rewrite a slot in one job | No. The job grows with the history, and delays every checkpoint. |
| Keep the progress in the indexer | No. The next job may go to another member or group. |
| **Three steps, with the progress in the catalog** | Each table that a collection writes has the retention's generation. A later generation starts again by itself. |

1. The put at N, and each loser whose base expires, gets a whole copy. No other put needs one: the base of a later applied put exists at N or follows it.
2. The row layers below N are merged, oldest first. A job reads at least twice its last output, so the total is linear.
3. The content layers below N are replaced, **newest first**, by whole copies. Oldest first would remove a base before its dependent. Only retained bytes count against the budget.

Step 2 starts in the job that ends step 1. Otherwise new losers could repeat step 1 for ever. A loser that is archived later reads as expired if its base is gone.

Two parts exceed the budget. Step 1 scans the losers' rows from N on in one job, and one job reads at least the retained rows of up to 64 slots.

## Reads

| Trap | Rule |
| --- | --- |
| A collection begins during a query, or the view is older than the catalog. | A checkpoint names its retention's generation. A query is repeated if the view's has changed, and is `unavailable` if the checkpoint's is later. |
| A file's version is older than N. | A read by version is valid if the first retained tree from that version on has it. |
| A chain in the local tables or the logs leads to a collected base. | Read that file again, from the archive first. |
| The winners of the change at N need the tree at N − 1. | That change lost, so the tree at N is the same. |
| A deferred winner's block is gone, and with it the agent's name. | Its row names its log, and a resolver knows each log's agent. |
| A subscription's cursor is below N. | Each collected sequence gets a placeholder outcome, so neither the delivery nor the writer changes. The coordinator turns it into `sequence_expired`. |

While a group is down, a winner or a receipt below N waits for it: the backward scan of the history ends at N.

## The disk

Dropping the slots and loading the checkpoint would be less code, but every read would wait for the archive meanwhile.
Instead each partition gets a snapshot of rows at N − 1, and a snapshot of content whose chains end in whole copies. Tagged trees are read from the archive.
The cache then admits, through N, only whole copies of files that exist there. The generation is reported once the directory has no older file outside the partitions, because a query or a transfer may hold one.
The manifest records it for each partition, so an old disk is purged after its start, and a copy from an unpurged peer is refused.

**A wrong guess:** the first stored version of a live chain through N is the file at N. The cache has gaps, so it can be an expired version. A search of all records after a purge found that.

**Another:** a receipt's binary search needs no change. Between steps, an old snapshot has receipts that the layers lack, so its bounds crossed and it never ended. The model test found that.

**A third:** a collection may start once the previous checkpoint reaches N. A losing delta that was saved after that checkpoint, but before `gc`, then got no whole copy and lost its base.
The steps now start from a checkpoint that began after `gc`, which costs at most one more attempt.

The work uses the pacer of compactions. [redaction.md](redaction.md#times) has its effect on saves.
