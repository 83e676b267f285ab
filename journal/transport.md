# Transport: framed streams on an upgraded HTTP connection

## Problem

A save costs three appends, three acknowledgements and one outcome. At a budget of 65 µs of server CPU
per save, the transport may take only a few microseconds per message. Each node also needs `/metrics`,
health checks, TLS, tokens, and streaming reads that cannot block the save path.

## Options

Both were built with the same message codec and TLS 1.3, so only the transport differs (commit 704884d,
`experiments/grpcstream`). gRPC 1.85 had static 16 MiB windows and a 256 KiB write buffer. One process
sends 1.3 KB appends open loop and acknowledges each one; CPU is both ends, the pacing included. Three
alternating runs of 4 s on a 32-core virtual machine that was also compiling, so the tails are noisy.

| Load | Transport | CPU per message (µs) | p50 (ms) | p99 (ms) | Peak memory (MiB) |
| --- | --- | --- | --- | --- | --- |
| 1 connection, 250,000/s | framed | 10.1, 10.5, 9.1 | 0.5, 2.4, 0.4 | 11, 45, 5 | 75, 80, 73 |
| | gRPC stream | 24.2, 25.6, 23.2 | 311, 762, 269 | 793, 1125, 476 | 309, 299, 276 |
| 4,000 connections, 60,000/s | framed | 137, 135, 153 | 0.7, 0.5, 1.1 | 7, 23, 55 | 994, 965, 863 |
| | gRPC stream | 166, 201, 188 | 3.4, 0.7, 0.5 | 146, 93, 66 | 1368, 1360, 1356 |

One gRPC stream did not sustain 250,000/s. Its API also hands over one message at a time, whereas a frame
reader hands a whole read to the state machine under one lock, and `SendMsg` blocks on flow control, so a
second queue would be needed to keep a slow replica from blocking the other two.

## Decision

Framed streams. gRPC and protobuf are not used.

- Each node has one port, served by `net/http`. A stream is an HTTP request that is upgraded. So TLS, tokens,
  revocation and the check against forged browser requests are written once and cover every port, and a gateway
  tunnels streams and reads with the standard reverse proxy.
- Reads are ordinary HTTP requests on their own connections: flow control and cancellation come free, and a slow
  reader cannot delay a save.
- A message above 256 KiB to a node takes a second connection. Interleaving fragments on one connection was
  rejected on paper: megabytes of socket buffer would still stand in front of a small message.
- One `Code` method per type both encodes and decodes, and decoded content aliases the read buffer.

## Wrong guess

We expected a message on its own connection to cost about 20 µs. It costs 135 µs for both ends here, with either
transport. `perf` put 28% in waking and switching threads and nothing above 3% in user code; with `GOMAXPROCS`
at 8 and at 4 it fell to 97 and 61 µs, the latter saturated. Wake-ups, not bytes or encryption, are the cost to
manage on this kind of machine.
