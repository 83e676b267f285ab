# A proxy hid the revocation of its token

**Symptom.** `cat`, `ls` and `head` through the proxy ran into their timeout, and blamed "a server outside this history".

**Cause.** The proxy sent its failure to reconnect with an empty `Cutlog-History`. A client believes a refusal only from a server of its own history.

**Fix.** That refusal has the client's history ID. A Go client used to keep a refusal for good; behind a proxy, which may get a new token, the next successful response now ends it. Its agents must then be opened again.

**Test.** `TestClientsNameTheRevocationOfTheProxysTokenUntilItIsReplaced`.
