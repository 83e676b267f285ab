# Review of the client side

A model that wrote none of it reviewed the CLI, checkouts, revert, the clients, the gateway and most of the saver, reader and git bridge. Of the load generator, the checker, the writer, the scripts
and the fault tests, only names and comments were read.

## `sync` lost concurrent writes

It checked a file's signature and then renamed over it or unlinked it. A replacement is now an atomic exchange, and a deletion a move; the displaced file's content is checked afterwards, and the step is undone if it differs.
Moving the old file aside for replacements too would be portable, but a build would see the file absent. An intent now holds the staged inode and both hashes, because the staged path no longer disappears when it takes effect.

One process appended to each of 1,000 files while a sync replaced them, ten syncs for each version. Times are medians of five, in three alternating runs on four loaded cores.

| | Before | After |
| --- | --- | --- |
| Appends lost, of 10,000 | 49 | 0 |
| Sync that replaces 100 files | 67, 60, 83 ms | 59, 60, 49 ms |
| Sync that deletes 1,000 files | 54, 47, 44 ms | 99, 120, 91 ms |

Still lost: a write after the check through a descriptor that was already open, and the old window for replacements on a file system with no exchange. A read lease would detect open descriptors on Linux, but would
let any process that holds a file open block the sync; it was not built.

## Also fixed

- `revert ""`, as from an unset shell variable, reverted the newest change. `revert`, `show`, `diff` and `tag` refuse empty arguments. `revert --since` beyond the head succeeded.
- `revert --dry-run` missed collisions between files and directories. The planner now finds them for both runs, also between two restored files.
- `cluster init` accepted `host:7420` (the address became `[host:7420]:7420`), a second zone, `zone="1"` and `zone=1,roles=gateway`. Changes of encoding, line ending and spelling in the hosts file and the cluster file caused no misread.
- `put --mode submodule` accepted a commit id with a newline, which `export` refused later.
- Unclear messages: `--timeout 0` in a write, `log PATH`, `save` of a misspelled path, `CUTLOG_CACHE_BYTES=1G`, an empty hosts file.
- New tests: the four save examples, the eviction of idle writers, and docs/cli.md against the flags.
- The CLI had two copies of agent naming, of the `--agent` flag and of client setup, and one file with four jobs.

## Left

- Three backoff loops (`Update`, `saveretry`, the transport): their bounds and jitter differ, and a shared loop would be no shorter.
- `test/promises` and the checker repeat product logic on purpose.
- `ls`, `archive` and `checkout --prefix` give an empty result for a prefix that is a file or is absent, as the HTTP API does. `--at ""` still means the head.
- There is no dead code: what the binary does not reach is in-memory storage and constructors that the tests use.
