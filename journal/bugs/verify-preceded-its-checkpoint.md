# `backup --verify` did not read the point that it printed

**Found by** an independent tester (a model) of the archive.

**Symptom.** An object of a finished background rewrite had one flipped byte. `backup --verify` exited with 0, and the restore of its position failed on the checksum.

**Cause.** The command ran the read pass first and the checkpoint second. The pass therefore skipped every object that this checkpoint added.

**Fix.** The command writes the backup, runs the pass, and asks for the same checkpoint number again. If the pass has found that point damaged, the leader makes a later one, and the command reads that too.
Merely exchanging the two steps would have printed a damaged point whenever a rebuild had repaired its successor.

**Cost.** A further checkpoint and pass, only after damage.

**Tests.** `TestVerifyReadsTheCheckpointThatItPrints`, and `TestVerifyFindsAndRepairsCorruptObjects` for the second round.
