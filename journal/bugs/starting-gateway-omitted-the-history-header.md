# A starting gateway omitted the history header

**Found by** two independent testers (models), in recorded runs with restarts.

**Symptom.** Its 503 lacked `Cutlog-History`, so a program that relies on that header took the response for a proxy's.

**Cause.** A node withholds an ID that it has not verified, because a client would keep to it. It withheld the whole header.

**Fix.** The header is sent with an empty value, which in a request names no history.

**Test.** `TestStartingNodeSendsAnEmptyHistoryHeader`.
