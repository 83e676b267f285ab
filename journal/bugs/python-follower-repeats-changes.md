# A Python follower got changes twice

**Found by** an independent tester (a model) of the clients: 1 to 10, then 7 to 11, after a failover through a gateway that lagged. The progress lines for sparse filters had caused it.

**Cause.** A lagging gateway reports progress below the request's `from`. `list_history` kept its resume position above the call's `first`, but let it move back.

**Fix.** The resume position only grows.

**Cost.** None.

**Test.** `test_history_resumes_after_its_highest_progress_but_not_before_first`.
