# The gateway's CPU

All figures are from a gateway with two processors, under the campaign load over HTTP and TLS, on a machine with 3 to 10 runnable threads for each core. Caches were cold, so only
the comparisons mean much.

## Roofline

An HTTP agent caches nothing. One save reads and sends about 2.2 whole files, 120 KB each way. Estimates for one core:

| Work | For a save | For an archived file of 11 KB |
| --- | --- | --- |
| SHA-256, at 2 GB/s | 60 to 120 µs | 6 µs |
| AES-GCM and the kernel's copies, at 2 GB/s together | 120 µs | 8 µs |
| JSON, or decompression, at 1 GB/s | 120 µs | 11 µs |
| the delta, and three HTTP requests with their calls | 200 µs | |
| Sum | about 0.5 ms | 25 µs |

So two cores cannot exceed about 4,000 such saves/s. Measured: 3.5 ms, and 100 µs.

## Profiles, before

Saves: JSON 23%, hashing and encoding the change 16%, system calls 12%, allocation 10%, reading from the indexers 10%, handshakes 6%.
Archives: decompression 37%, writing 22% (system calls 14%), SHA-256 10%, tar headers 5%.

## Changes

Three alternating runs each.

| Change | µs for a save | µs for an archived file |
| --- | --- | --- |
| none | 4,041; 3,623; 3,894 | |
| content is unquoted eight bytes at a time, without a second validation, into the body's buffer | 3,436; 3,408; 3,716 | 106, 102, 104 |
| and the TLS records of a chunk go out in one system call | 3,279; 3,577; 3,543 | 101, 98, 101 |

By itself, decoding a save of 55 KiB fell from 133–217 µs to 105–128 µs. The library's validation, one byte at a time, is over half of the rest.
Coalescing cut the writes from 17 to 11 for a save, and from 1.10 to 0.23 for a file. Its gain for saves is within the noise on loopback.

The remaining profile is flat. Not tried: a JSON scanner of our own (8%), tar headers without `archive/tar` (5%), and serving cached content without a copy (1%).

## One pass over the content

A later profile of a [proxy](local-proxy.md) had JSON at 955 of 2,878 µs for a save. The library scanned the content twice in a body above the token limit,
once for the limits (248 µs) and once to validate it (376 µs), and unquoting was a third pass (275 µs). The estimate of 8% above was wrong.

`extractContents` now validates and unquotes each content in one pass, eight bytes at a time, and gives the library an outline without them.
After any error the library decodes the original body, so the messages are the same. A fuzz test compares the two paths.

These are a proxy's µs for a save, at 290 saves/s on 4 cores of a shared machine. The versions alternated.

| Change | µs |
| --- | --- |
| none | 3,250; 3,501; 3,703 |
| one pass (JSON fell to 336 µs in the profile), and the appends' alignment, which arrived meanwhile | 2,967; 3,270 |
| and pooled chunks for bodies (they were 32% of the allocated bytes), and whole files without `http.ServeContent` | 2,784; 2,869; 2,857 |

The profile is flat again: system calls 11%, unquoting 11%, allocation 12%, compression and deltas 12%, SHA-256 7%, decoding 6%, scheduling 6%.
On this machine SHA-256 ran at about 1.1 GB/s, so the roofline above is nearer 0.9 ms, and the proxy is at 2.5 to 3 times that.
The largest allocation left is the content cache's private copy (41%). A binary body for saves would remove the JSON on both sides, and was not built.
