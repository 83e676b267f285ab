# `HEAD` of a follow blocked its connection

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** After `HEAD /v1/history?follow=true`, the next request on the connection got no response.

**Cause.** The client takes the headers for the whole response, but the handler went on following.

**Fix.** The handler ends after it has checked the arguments.

**Cost.** None.

**Test.** `TestHeadOfAFollowLeavesItsConnectionUsable`.
