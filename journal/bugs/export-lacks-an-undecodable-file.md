# Export omitted a file with exit code 0

Found by a check of the documented limits.

## Symptoms

A commit had the trailers of a whole position, and lacked a file whose version did not decode.

## Cause

An omitted path stays as the parent has it. That is absent in a root commit, and the first commit after a mixed import discarded its parent's tree.

## Fix

The parent's version stays in every case, with the warning. If there is none, the export fails and names the revert. Failing for every such version was rejected, because any broken writer could then stop all exports that work with a warning.

## Cost

A new file that does not decode must be repaired before the export.

## Tests

`TestExportNeverLacksAFileThatDoesNotDecode`.
