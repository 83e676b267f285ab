# A closed idle connection made a proxy's 413 block an agent

**Found by** an independent tester (a model) of the clients.

**Symptom.** After nginx had closed an idle connection, a Python save above its body limit raised `UnknownOutcomeError`, and every later save sent that body again.

**Cause.** The first attempt failed on the closed connection, and counted as one that may have arrived.

**Fix.** An idle connection is polled before its reuse. For a proxy's refusal, only an earlier attempt that wrote all of its bytes makes the outcome unknown.

**Cost.** One `poll` for each request.

**Tests.** `python/tests/test_ambiguity.py`.
