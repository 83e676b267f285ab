# Rebasing a lost change

## Problem

An agent whose edit lost had to read and make it again, which for a model is seconds and tokens. Half of the campaign's conflicts touch different lines of the file.
The servers must not merge a save, and the merge should exist once for all languages.

## Decision

`internal/access/rebase` only reads. The Go client calls it with the change in memory. The gateway calls it with the change from the history, which keeps losers' content.
The agent saves the result as its next sequence, so exactly-once needs nothing new: each attempt is a whole change, and is sent only after the previous one has lost.

| Question | Choice | Why not the other |
| --- | --- | --- |
| Which files are compared? | the entries of all, and the content of those that changed | The receipt is complete only for its position. A file that changed since would cost another attempt, so the window for a conflict would be the whole cycle. |
| `requires_previous` | dropped | The previous change is now the attempt that lost. |
| A `base_sequence` that lost | a conflict | The put contains that earlier edit. A merge from it would treat the edit's absence as the winner's deletion, and drop it silently. |
| The winner made the same edit | the put is saved | A change needs an operation, and the caller needs a receipt. Two increments of a counter merge as one, as in git; `Update` is for that. |
| Which `.gitattributes`? | the stricter of the current ones, and those with the change's own edit | Those at the base version may be years old, and would hide a later `merge=union`. |
| A rename by the winner | a conflict | `sync` follows an exact one, but a rebase would then write a path that its caller never named. |
| A merge conflict in `SaveWithRebase` | the lost receipt | Every other conflict is a receipt. `RebaseChange` has the cause. |

A test gives 240 random triples of content, mode and attribute to a checkout's `sync` and to a rebase, and compares the results.

## The gateway's memory

The response goes into the spool, because the last file may still conflict. Content is read in batches of 2 MiB. A merge needs far more than its content, and that depends on lines:

| Each of three versions | Allocated, MiB | 3 bytes a byte and 100 a line, MiB | Time |
| --- | --- | --- | --- |
| 16 KiB of source | 0.38 | 0.40 | 0.2 ms |
| 2.9 MiB of source | 45 | 54 | 50 ms |
| 16 lines of 1 MiB | 128 | 144 | 86 ms |
| a million distinct short lines | 311 | 345 | 0.7 s |
| 4 MiB of newlines | 1,051 | 1,236 | 1.1 s |

A factor on the size alone would be wrong by 30 times for one of these. So a merge reserves from its own budget once its lines are counted, and one above 512 MiB is a conflict.
Eight concurrent rebases of 20 MiB files took 4.2 s. The gateway's peak, with the saves before them, was 1.3 GiB.

## Measurements

A development cluster shared 3 cores with its load, on a machine with other work, so all times are indicative. The campaign was scaled down with the same rate for each file: one save a second for 100 files, and three in a burst.

| `bench --profile campaign --rebase`, 60 agents, in the burst | Of those that merge, applied within 1 s | p99 until applied |
| --- | --- | --- |
| Go, 450 saves/s, three runs | 100%, 100%, 100% | 217, 67, 242 ms |
| HTTP, 225 saves/s, one run | 100% | 135 ms |
| HTTP, 450 saves/s, three runs | 76%, 66%, 72% | 3.8, 5.8, 7.2 s |

The last row exceeds the cores: an HTTP save costs 7.7 ms of CPU there, and without `--rebase` its median outcome already takes 195 ms. The full campaign was not run.
About half of the conflicts rebased, with 1.0 to 1.2 retries for each edit that did, in Go.

| A line added at the start of random files | Steady rate | Burst rate |
| --- | --- | --- |
| 1,000, Go `UpdateFiles` | 0.23 to 0.53 s, 2 to 6 attempts (5 runs) | 0.13 to 0.55 s, 2 to 9 attempts (6 runs) |
| 1,000, Go `SaveWithRebase` | 9 of 17 applied, in 0.10 to 0.39 s | not run |
| 1,000, Python `update_files` | 1.8 and 2.2 s, 5 and 6 attempts | not applied in 20 s (3 runs) |
| 1,000, Python `rebase=True` | 0 of 2 applied | not run |
| 5,000, Go `UpdateFiles` | not applied in 20 s (2 runs) | not run |

The failed rebases looked like false conflicts. In the five that were checked they were not: the campaign had rewritten the first line of a file, and `git merge-file` agreed on every file of their receipts.

An attempt succeeds with probability exp(−w·r), where w is its duration and r the rate of writes to its files. Both grow with the size, so no spacing helps 5,000 files.
A Python attempt takes 190 ms: 106 for the upload, the gateway's encoding and the outcome, and 39 to read the changed files. It reads and encodes only those, but a save carries every file.
A save that refers to the content of the lost attempt would remove most of that; it was not built. In Go, keeping the encoded files between attempts would save about a quarter by the profile, so that was not built either.

One file through Python, with both attempts: 8 ms for 4 KiB, 69 ms for 1 MiB, 0.8 s for 10 MiB, and 2.4 s for 25 MiB.

## The benchmark

A campaign agent's edits overlap, and a client rebases only its newest change. Running them one at a time would measure the fastest agents' own queues, so each edit in progress has its own log.
The client returns only its last receipt, so the verification reads the attempts from the history. It does not call the merge: it compares how often each line occurs in the four versions.

## A bug that the tests found

Concurrent `put --rebase` commands share the default agent, and fence each other. A fenced rebase looked like one that a later change of the same agent had overtaken, and returned the conflict.
The first two fixes each covered one cause: `sequence_reused` before the append, and after it. The third cause was that a fenced agent's next sequence can be behind its last receipt.

## The scaled campaign

Three runs of `bench --profile campaign --rebase` at 8% of its size, on 32 cores, with an archive. In two, every edit that merged cleanly was applied within 1 s (p99 of 94 and 104 ms in the burst).
In the third the burst overloaded the machine: 73% within 1 s, and a p99 of 9 s. Such a collapse also occurs without `--rebase` and without an archive when the host is busy; its cause was not profiled.
