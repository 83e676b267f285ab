# nginx held back the lines of a follow

**Found by** an independent tester (a model) of the clients.

**Symptom.** Through nginx with default settings, a follow received nothing.

**Cause.** nginx forwards a response in full buffers, unless the response says otherwise.

**Fix.** Streams of lines have `X-Accel-Buffering: no`.

**Cost.** nginx does not buffer such a stream for a slow client.

**Tests.** `TestHistorySendsProgressOnRequest` checks the header.
