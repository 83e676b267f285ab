# Outcomes, followers and winners without the history

An indexer no longer stores the history. It has its slots' rows, a feed of compact outcomes, and the resolvers' blocks on request.

## Followers

Each follower used to poll: wait for any new position, sleep 2 ms, decode the new blocks, and return, with or without a match.
One goroutine now reads the blocks, applies each distinct filter once, and wakes only the followers with a match. The price is that
a follower without a match learns its progress every 250 ms instead of every few milliseconds.

Sending whole blocks in the feed would have spared that goroutine its call, but every indexer would receive 151 bytes for each
change instead of about 20, followed or not.

## The last changes of a path

The old index gave up on a path with more than 1/64 of an epoch's rows, and scanned blocks from the end. The slot now returns the
newest positions directly, and one call fetches exactly their blocks.

## Results

`cutlog dev` with two indexers, on a shared 32-core machine with a load average of 50 to 120. Each figure is one run.

| Measure | 1a5332c | Now |
| --- | --- | --- |
| 5,000 saves/s: cores of the indexers | 1.04, 0.79 | 0.78, 0.86 |
| with 100 HTTP followers whose distinct prefixes match nothing | 3.67, 2.25 | 1.10, 0.95 |
| cores of the gateway, with those followers | 2.63, 1.74 | 0.18, 0.16 |
| The last 10 of a path's 30,000 changes, after 180,000 others: ms | 354, 308, 294 | 7.5, 4.7, 3.8 |

## Outcomes with a group down

Outcomes must continue when a whole group of indexers is lost. Three things depended on a group:

| Dependency | What replaced it |
| --- | --- |
| A subscription that starts late or whose connection was full read the agent's receipts | Every indexer keeps four bytes for each recent position: the status, and the distance to the same log's previous change. The writes are sequential, and no log has a buffer of its own |
| One goroutine served each connection's old cursors in batches, so on a gateway's connection one agent of the lost group would have blocked all others | One lookup for each subscription |
| A deferred winner is in the slot of its path | After 250 ms, a backward scan of the history races the lookup |

Sending the outcome without its winner was the simple alternative to the scan. A receipt would then differ between two reads. The scan is
short for a recent deletion or a young directory, and as long as the history for a path that never existed. All scans share one processor,
in turns of 4,096 positions, so slow slots cannot cause unbounded work.

The compact outcome has the agent's name as well as the log's ID. That more than doubles its size, but a lookup by agent and sequence,
which every retried save makes, then needs no slot either.

## Collisions after many deletions

The winner of a collision with a directory wrote its first file. The listing passed every deleted file before that, for each collision.
An indexer now remembers a directory's first file and the position. The differences since that position give the earlier files, and the listing starts after it.
After 500,000 deletions, 20 collisions cost two indexers 0.38 s of CPU instead of 4.1 s (one run each, on a busy machine).

The first lookup still passes the deleted files, and so does one whose remembered file has gone. Only a snapshot of the slot, which drops deletions, removes that cost.
