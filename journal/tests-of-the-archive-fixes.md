# Independent tests before and after the fixes of the archive, repair and imports

Six independent testers (models) ran the real programs as processes on one shared machine. Each fixed find has a file in [bugs](bugs/README.md), and each open one is in the README.

| Code | Part | Result |
| --- | --- | --- |
| d2fef215 | The core, the clients, and the operator's tools | 16 new bugs. None lost a confirmed save. A record of 916,059 requests under 339 faults had no lost save and no wrong read. |
| After the fixes | Holds and checkpoints | Four bugs. Two [lost data](bugs/lost-archive-set-no-hold.md), and two were regressions. |
| After the fixes | Mounts, merges and git | Ten bugs. Three were silent, and most others were new conflicts. 250 of 255 random git histories passed, and none gave wrong content. |
| After the fixes | Backups, removal and clients | Three bugs. 194 random steps of `gc`, `redact` and restores, and about 10,000 saves during token changes, lost nothing. |

No tester has tried the fixes of the last three rows' finds.

## Leads

None of these is confirmed.

- A slow S3 service may collapse under reads. A try is abandoned after 1 s without progress, while each query opens up to 64 tables. In one run on saturated cores almost no read ended for 30 s, and 399 timeouts were not fully diagnosed.
- Six saves waited over 3 s after a disk had frozen for 6 s. One read of the history failed around a host's power loss.
- A restore during a shard's retirement drops `RetiredShards.Count`, so its spares may never form a shard. It was seen once.
- The import model's seed 8 fails: an import that is resumed from a shallower clone needs `--on-conflict`, which its error does not advise. The model has run 294 seeds.

Three further leads are closed: [a deleted source of a restore](bugs/lost-source-of-a-restore-held-trimming.md), [the restarted read of a drain](bugs/removals-reread-the-archive.md), and [`show` at the oldest position](bugs/collected-base-was-shown-as-absent.md).

## Not in the simulator

The simulator has no mutant for a bootstrap's digest, the checkpoint at a stop, a deleted bucket, a loss during failing uploads, self-contained layers, a gap in the history, a shared read of the archive, or the eviction of import records.
