# HTTP ignored or misread arguments

**Found by** independent testers (models) of the clients and of the documented limits. `at=$UNSET` read the head; `limit=0` listed everything; an archive of a missing prefix was empty with status 200; `previous_epoch` in a body was ignored. Through a relaying gateway, `prefix=a;b` listed the whole tree.

**Cause.** `url.Values.Get` does not tell empty from absent, no route looked at a body that it did not need, and `httputil.ReverseProxy` deletes parameters that do not parse.

**Fix.** One function refuses empty values, except filters, and bodies with arguments. `POST /v1/tokens`, which checked nothing, uses it too. The relay passes the query as it came. A missing prefix is 404. `limit=0` is refused, because either meaning would surprise somebody.

**Cost.** Programs that sent `limit=0` or an empty parameter must omit it. Three tests sent such requests by accident, and now omit the empty `at` or the unused body.

**Tests.** `TestRequestsAreObeyedOrRefused`, `TestRelayKeepsAMalformedQuery`.
