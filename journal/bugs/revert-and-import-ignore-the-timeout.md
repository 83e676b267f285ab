# Revert and import waited for ever

Found by an independent tester (a model) of the tools.

## Symptoms

With the log servers down, both ignored `--timeout` and printed nothing.

## Cause

The timeout covered only connecting.

## Fix

Both poll the status, and fail with its problems once the cluster has been unable to serve for the timeout. A deadline for each save was rejected, because it would end large changes on slow links.

## Cost

One status request a second. A stall that the status does not show is not bounded.

## Tests

`TestRevertAndImportEndDuringAnOutage`.
