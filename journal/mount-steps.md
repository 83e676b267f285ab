# Commands in a mount run in short steps

## The problem

A command held the mount's one lock from its start to its end, through all its requests to the cluster. Reads went on from the old tree, while changes waited inside the kernel's directory lock and then applied to the new tree.
So `sed -i` undid the change that a sync brought in 48 of 100 tries, one `touch` blocked `ls` for a whole outage, and two commands deadlocked.

## Options

| Option | Verdict |
| --- | --- |
| Only make opens wait too | An outage would block every read. |
| Release the lock around each request, in the transport | A sync's workers use the state while others wait for the cluster, and a claim in between would miss the sync's survey. |
| Let the mount record claims in a journal of its own during a command | A new stored format with its own recovery, and a sync would still install files between its downloads. |
| Record the responses of a dry run | A sync has no dry run, and its batches differ between attempts. |
| Fetch in advance, and end the step if a read still has to wait (chosen) | A sync can already resume after any failed read. |

Only the last was built. The others were rejected by reading the code.

## The design

- Opening the lock file only excludes other commands. An ioctl begins or ends a step. Any use of the state begins one, and each wait for the cluster first ends it. A forgotten release costs a stall, and never a wrong answer.
- A sync runs its prefetch twice: without the lock, and again inside the step, where it finds everything in memory unless a program has edited more files. So a missing read fails the attempt before the first write.
- Package `deferredread` covers what is not fetched in advance, such as the history of a renamed file. Such a read gets 250 ms under the lock. Then the attempt fails, the read continues without the lock, and the next attempt gets its result.
  A timeout of 0 was rejected for commands, because a program that keeps editing new directories could fail every attempt. The mount's own claims do use 0.
- The comparison of the kernel's cached entries takes seconds after a walk of a large tree, and may need the cluster. It now follows the release, and each request verifies its own node meanwhile.

## Waiting opens were not enough

The plan accepted "a read before the step and a write after it" as a checkout's race. But `sed` takes ten times as long in a mount, because of the claim, and the creation of its temporary file waits for the step.
A mount sees the reads, so it can do better: when a write replaces a file whose old content the writer has read, it resets the path's base to that version. The ordinary merge does the rest.

Applying that to every earlier read would break `cat f; cutlog sync; echo x >f`, which replaces the new version in a checkout. So the read or the write has to overlap the command, or the renamed file has to have been created while the old one was open.
The writer is the reader's process. For 10 s it may be any process, if nobody has read the new content, which covers `sort f >t && mv t f`.

The first version lost a line in 1 of 13 seeds of the concurrent model. The write arrived while a save of the synced content was waiting, and that save's outcome then overwrote the reset base.
A save now takes its bases in the step in which it reads the files, and a reset removes the path from the pending save (`TestSaveKeepsTheBaseOfAWriteThatBeganBeforeASync`).
Another seed killed a sync between its exchange and its commit, and the recovery overwrote the reset base. A reset now rewrites that intent (`TestRecoveryOfASyncKeepsAResetBase`).
A third loss showed in 1 of 21 runs under heavy load, and was not reproduced. The likely cause: the kernel evicted the node between `sed`'s close and its rename, and the reads went with it.
The mount now keeps such a node (`TestEvictionKeepsTheBaseOfATemporaryFile`). 85 seeds then passed under the same load.

A checkout still has the race, for the time between a program's open and its rename. It cannot see reads.

## Costs

Three alternating runs of each version, on 4 cores of a busy machine that also ran the cluster. Each figure is the mean of 10 commands, in ms.

| Command | 100 claimed files: before | after | 3,000: before | after |
| --- | --- | --- | --- | --- |
| first `sed -i` of a file | 12 to 15 | 13 to 15 | | |
| `changes` | 19 to 20 | 17 to 25 | 31 to 33 | 38 to 45 |
| `save` of one file | 43 to 46 | 43 to 50 | 52 to 55 | 76 to 80 |
| `put` and `sync` (`put` is about 33) | 66 to 70 | 76 to 80 | 132 to 151 | 204 to 218 |

Each step opens and verifies the state in the command and again in the mount, and a sync surveys the local directories twice more. A sync holds up to 256 MiB of content in memory.

A command that outlives its mount now fails at its next step. A save that has applied by then is recorded by the next command.
A command that is stopped inside its step delays opens until it continues, for at most 10 minutes. The waiting programs can be killed.
`stat` can show the old attributes between the end of the step and the notifications, which precede the end of the command.
