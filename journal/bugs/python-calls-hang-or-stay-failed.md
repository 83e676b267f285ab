# Python hung after a fork, missed early refusals, and stayed on a full gateway

**Found by** independent testers (models) of the clients and of the documented limits. A child that was forked during a first read at `latest` hung. After 70 MiB of NUL bytes, or a 401 or 413 during an upload, an agent never saved again. A 429 caused no failover. `open_agent` took twice its timeout.

**Cause.** `cached_property` holds a lock before Python 3.12. JSON escapes a NUL as six bytes, past the body's limit. A failed send hid the response that had arrived. `overloaded` was not in the list of codes that fail over. Each read of the epoch had its own deadline.

**Fix.** No lock; base64 whenever it is shorter; the response is read after a failed send, and a proxy's 413 is final once every server gives it; `overloaded` fails over; one deadline.

**Cost.** Two more passes over each file's content; not measured.

**Tests.** `test_fork_during_the_first_read_at_latest`, `test_uploads.py`, `test_error_response_fails_over`, `test_open_has_one_deadline`.
