# Every removal of a node read the whole archive again

**Found by** a developer (a model), who measured [the guard of removals](repair-abandoned-the-last-copies.md). The restart was a lead of an independent tester (a model).

**Measurement.** The archive had 2 GiB, in files of 32 MiB. The cluster and the service shared 3 cores of a busy machine, and the data was in the page cache.

| Archive | `backup --verify`, three runs | `node remove` of an indexer |
| --- | --- | --- |
| a directory | 0.7, 1.2 and 0.6 s | 0.5 s |
| SeaweedFS | 2.1, 2.7 and 1.5 s | 1.8 and 2.7 s |

So the leader reads about 1 GiB/s. Eight hours of 20,000 saves a second, at [5.7 KB each](../disk-budgets.md#measurements), are 3.3 TB, which would take 50 minutes. That is an extrapolation.
Replacing 100 hosts in turn would take three days. The read also began again whenever a shard had no complete member for a moment, so a loaded cluster might never have finished one.

**Fix.** Above 16 GiB, an unpaced read counts for every removal while it runs and for 12 hours afterwards. Each removal still lists the archive, and later objects were read back at their upload.
A rebuild or a new leader ends that. A shard's incompleteness now delays a removal without restarting its read.

**Rejected.** Reading only what the leaving node holds. A log server's records are spread over the tables of all slots, so that is most of the archive for its period.

**Cost.** In a large archive, a removal can miss corruption of the last 12 hours. Trimming already accepts a day. The first removal still waits for a whole read; its spare serves meanwhile.

**Tests.** `TestRemovalsShareOneReadOfALargeArchive` and `TestBriefLackInAShardDoesNotRestartTheReadOfADrain`.
