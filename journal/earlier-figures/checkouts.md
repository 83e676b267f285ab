# Performance of checkouts, import and export

These figures are from earlier commits. [The manual](../../docs/performance.md) has the present ones.

## Method

```sh
scripts/bench-checkouts.sh REPOSITORY SCRATCH_DIRECTORY
```

The script starts `cutlog dev` and `git daemon` on loopback, alternates the two systems three times, and checks that both end with the same files and tree id. The tree was 50,000 files
(631 MB, 8,500 directories) of the Go distribution, Go modules, C headers and Python, in one packed commit. The machine had 32 AMD EPYC cores, ext4 without a journal, Linux 7.3 and git 2.39.5.
The figures are from the second release (1a5332c), which read content from the log servers.
It ran no other benchmark or test. Every run is listed. Each sync but the first also deletes the files that the previous one displaced.

## Beside git

| Operation | cutlog | git |
| --- | --- | --- |
| Checkout, empty cache | 1.65, 1.19, 1.25 s | `clone --depth 1`: 9.69, 8.78, 9.36 s; with `checkout.workers=16`: 7.61, 6.07, 6.37 s |
| Checkout, full cache | 1.39, 0.92, 1.02 s | |
| Checkout, no cache | 1.63, 1.37, 1.47 s | |
| Sync of 100 changed files, store of 50,000 files | 108, 108, 120 ms | `pull`: 1,176, 473, 552 ms |
| The same, store of 2,050,000 files | 130, 136, 138 ms | |
| `cutlog changes` | 221, 213, 219 ms | `status`: 235, 196, 211 ms |
| Save of 100 changed files | 204, 226, 241 ms | |
| Export of 100 more changed files, verified | 115, 151, 196 ms | |

A first checkout is 5.9 to 7.5 times as fast as git's default clone, and 4.6 to 5.1 times as fast as its parallel one. The target is twice, and 200 ms for a sync.
These figures exclude the flush of the written files, which git omits. On a 127 MiB tree it adds 0.6 to 1.1 s to a checkout, and 25 to 39 ms to a sync of 100 files.
They also exclude the [staging](../checkout-cpu.md) of new files, and the verification of the state by each command, which takes 0.2 s for 900,000 files.

## Import

| Source | Time | Peak memory |
| --- | --- | --- |
| 50,000 files, 631 MB | 2.3 s | 169 MB |
| 2,000,000 files of about 160 bytes | 13.7 s | 57 MB |

Memory is that of the largest process, which can be one of the `git cat-file` children, of which there is one for each job.
While other agents save, an import slows to about the speed of one job; [their latency](reads.md) is measured separately.

A merge of 100 changed files into a tree of 2,000,000 took 0.34 to 0.58 s, while agents saved 5,000 times a second. It took 3.5 s when it also had to search 190,000 saves for renames.
That is one run of `scripts/bench-import-merge.sh`, on 4 cores of a shared machine.

## Larger inputs

These are single commands under GNU time, outside the script. Other work kept the machine's load average at about 40.

| Operation | Result |
| --- | --- |
| Sync of 100 changed files in a checkout of 900,000 (otherwise empty) files | 60, 60, 40 ms |
| Import of 150,000 files, 1,374 MB | 5.6 s, peak memory 202 MB |

## File system effects

ext4 without a journal searches past recently freed inodes whenever it creates a file. Just after a large `rm -r`, the 50,000-file checkout took 3.5 s, and the 900,000-file one 60 s.
Git is affected too, so the script truncates old directories instead of deleting them between runs.
