# CPU on the agents' machines

Figures are from 4 cores of a shared machine, on which equal runs differ by 10 to 15%.

## Changes

| Change | Where | Profile's µs for a campaign save, before and after |
| --- | --- | --- |
| A save's JSON content is unquoted in blocks of 64 bytes | proxy, gateway | 0.8 and 1.15 GB/s on Go source |
| A table encodes the same JSON, without a branch for each byte | generator | 499, 172 |
| An HTTP agent's goroutine does its own I/O | generator | |
