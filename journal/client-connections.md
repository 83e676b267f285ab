# Clients behind proxies, and forks

## Connections that a proxy blackholes

A proxy that acknowledges bytes and discards them hides a dead connection from TCP's timeout. A tunnelled Go client still failed after 60 s. Python spent 13 s on each of its idle connections.

| Option for Go | Verdict |
| --- | --- |
| Close a stream whose call is late | Long polls and overload look the same, and saves are not calls. |
| A ping with a reply | It waits behind a large upload, so a slow link would never finish one. |
| **Keepalives from both ends, and a timeout on received bytes** | Chosen. It covers each direction alone. Only tunnels pay: one small frame each way every 2 s. |

Python closes a gateway's idle connections when a reused one fails, and leaves half of its timeout for a new one. It also moves to the next gateway after any `unavailable`, not only after a socket's error.

## Forks

A child hung in TLS if it was forked while other threads connected. OpenSSL runs without the GIL, so the probable cause is a copied lock; we took no stack trace of it.
A new context in the child would not replace the process-wide locks. A lock around blocking TLS calls would make a fork wait for the network. So the sockets are non-blocking, and a fork waits only for computation and name lookups.

With 16 threads that reconnect without a pause, on a loaded machine:

| Client | Children that failed to read within 5 s | Forks a second |
| --- | --- | --- |
| Before | 5 of 5,735 | 57 to 74 |
| A lock for each thread | 0 of 319 | 9 |
| **The same, and threads yield to a waiting fork** | 0 of 3,627 | 16 to 18 |

A small request took 445 to 666 µs of CPU, against 443 to 619 before.
