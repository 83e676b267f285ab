# A simulated caller drew the dead gateway until the timeout

**Found by** seed 6526 of 20,000: a caller had no response for 15 s while one of two gateways was dead.

**Cause.** The model was wrong. An HTTP caller drew a random gateway for each retry, and the trace shows the running gateway responding within milliseconds whenever it was drawn.
No timeout bounds such a caller. Python and the load generator move to the next gateway.

**Fix.** During a single failure, a retry of a request to the failed gateway goes to the next one. The timeout and the checks are unchanged, and under random faults a retry can still go to the same gateway.

**A related model.** Since 88f49a5, a simulated client whose every listed node was removed before its first contact gets the newest view. That stays:
a real client has no cluster file, and fetches its first view from a gateway's URL, as it does whenever no node responds (`Dialer.fetchView`).

**Cost.** None.
