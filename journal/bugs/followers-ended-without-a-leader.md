# Followers ended while the sequencers and one resolver were down

**Found by** an independent tester (a model) of partitions and restarts, as a regression from the fix for [isolated hosts](followers-stayed-on-an-isolated-host.md).

**Symptom.** With two of three sequencers and one of two indexers killed, `cutlog watch` exited 1 and blamed the indexers, although one was running and current.

**Cause.** A node cannot tell that outage from its own isolation, so it refuses followers to move them. With nowhere to move, they timed out.

**Fix.** A Go follower that every gateway refuses asks why, twice a second. While a node lacks only the leader and some resolver, its timeout restarts, and it keeps trying all nodes.
A gateway keeps its HTTP followers while it reaches every other gateway and two log servers, because it relays to any gateway that has a leader.

**Rejected.** Taking a refused connection as proof that a process is dead: a firewall refuses too.

**Cost.** If a gateway is down as well, an HTTP follow still ends with `unavailable`: only its client can try that gateway. A Go follower that reached only an isolated host [waited without an error](isolated-go-follower-ignores-its-timeout.md).

**Tests.** `TestGoFollowerOutlastsAnOutageOfTheSequencersAndAResolver`, and the same for HTTP.
