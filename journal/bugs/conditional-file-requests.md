# Conditional and range requests got wrong statuses, and some errors were not JSON

**Found by** independent testers (models) of the clients. `HEAD` ignored `If-Match` and `If-None-Match: *`; a false `If-Match` lost to a matching `If-None-Match`; a suffix range of no bytes was 206. Statuses 412, 416 and 431, and a bare `%`, had plain-text bodies. `/v1/head` lacked `Cutlog-Position`.

**Cause.** A shortcut that avoided loading the content evaluated one condition by itself. The other responses came from net/http.

**Fix.** `http.ServeContent` decides first, on a `HEAD` without content, and the shortcut is gone. net/http has no hook for the errors of its parser, so the connection replaces that one write, and only while no handler runs.

**Cost.** One more evaluation of the headers for each file read; not measured.

**Tests.** `TestRequestsAreObeyedOrRefused`.
