# Checkpoints in the simulator

Written and measured in d47d5f4, which was never released, and [ported](archive-port.md) to cluster version 5. The method still holds. The counts of seeds and mutants are those of d47d5f4; [the coverage](simulator-coverage.md) has grown since.

Trimming is the first code that deletes acknowledged data. Its mistakes show only after a second fault, such as an emptied disk.

## Choices

| Question | Choice | Rejected |
| --- | --- | --- |
| The archive's code blocks on I/O. | Each task is a coroutine (`iter.Pull`), and each request an event. The production code runs unchanged, and a fault can follow any request. | A state machine for each upload: more production code. Atomic tasks: no crash between a marker and a deletion. |
| Random faults rarely hit a given step. | One fault fails the sender of the Nth next request. | |
| Which seeds? | A test of its own, so the earlier seeds and their mutants keep their schedules. | An archive in half of the earlier seeds. |
| Slot jobs need files and goroutines. | A model that uploads rows. Content, eviction and collection of slots are left to the tests of `slotstore`. | |

## Findings

2,500 seeds pass. They found no wrong response and no lost data in the production code. Every failure on the way had another cause:

| Symptom | Cause |
| --- | --- |
| Half of the seeds did not repeat. | A resolver's snapshot listed directories in map order, which reached a checksum. They are sorted now. |
| A response named more winners than the first publication (11 of 2,000 seeds). | Resolvers that start from different snapshots do not defer the same winners. The check now compares with the model, which names all. |
| A fenced save got a receipt (2 seeds). This looked like a bug of expiry. | The simulator filled a loaded resolver's history from the model, and the response had epoch 0. |
| A broken writer's losing record was never overwritten. | Intended below a floor. `TestDivergentRecordsBelowAFloorAreNotServed` covers it, and the scrub now skips covered records. |

The second symptom also "caught" two mutants. A mutant counts only once the unmutated seeds pass, and its message names its rule.

| Path | Seeds of 2,500 |
| --- | --- |
| trimmed records; trimmed cuts | 2,482; 2,099 |
| collection; with a tag; an expired sequence | 2,481; 1,758; 707 |
| slots, or a resolver, from a checkpoint; feed from the archive | 1,399; 870; 533 |
| abandoned attempt; fault at a request | 1,296; 1,449 |
| failed request; lost response; write of a deposed leader | 711; 307; 186 |

## Mutants

14 of 16 fail within 30 seeds. Deletion after a failed marker took until seed 232, and a marker check without a linearizable read until seed 587.
A log server that joins the floors of two checkpoints survived a search of 400 s, so a test of `replica` catches that mutant.
