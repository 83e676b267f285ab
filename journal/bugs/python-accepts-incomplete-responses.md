# Python took a truncated header or a redirect for a result

**Found by** an independent tester (a model) of the clients. A response that ended inside `Cutlog-History` gave `history_mismatch` for an applied save, and then `sequence_reused` for good. After a proxy's 302, `delete_tag` returned without deleting, and `get_head` raised `JSONDecodeError`.

**Cause.** `http.client` takes the end of the connection for the end of the header. The client checked only for statuses from 400, and parsed bodies outside its retry loop.

**Fix.** A line without its terminator is an error. Only a 200 with a gateway's header is a result, which also covers a login page with status 200. Bodies are parsed and verified inside the attempt.

**Cost.** A proxy must pass `Cutlog-History` or `Cutlog-Request-Id`. The mock gateway of the tests echoes the latter.

**Tests.** `test_truncation.py`, which cuts requests and responses at every third byte; `test_page_of_a_proxy_is_no_result`.
