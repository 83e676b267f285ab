# A Python upload of more than 13 s never completed

**Found by** an independent tester (a model) of the clients. 24 MB at 1 MB/s timed out in every attempt.

**Cause.** The timeout of `socket.sendall` covers the whole body, and the client assumed 10 MB/s.

**Fix.** The body goes in chunks of 64 KiB, each with its own timeout. A chunk that no earlier attempt reached renews the call's deadline. `TCP_NOTSENT_LOWAT` keeps the kernel from hiding megabytes. The first version took that constant from the `socket` module, which lacks it in conda-forge's Python, so every call failed there; a tester (a model) found that. A proxy's buffer stays invisible, so the wait for the response doubles with each attempt, up to the deadline.

**Cost.** One system call and one copy for each 64 KiB; not measured.

**Tests.** `test_upload_that_progresses_outlasts_the_timeout`.
