# Gateways that missed different groups failed their reads

**Found by** the [fix for relays](relays-failed-requests.md), which left it open.

**Symptom.** Two gateways were each cut off from another group of indexers. Both returned 503 for listings, and for the files of that group.

**Cause.** A gateway relayed only whole requests, to one that reached every group.

**Fix.** A gateway that misses a group learns which slots the others miss. Its calls for files, trees and differences then prefer a gateway that reaches the slot, which forwards them to the group.
The earlier objection was that refused relays would use up the retry budget while a group is down. Such a group is missed by every gateway, so it gets no relay.

**Gaps**, found by an independent tester (a model). A call knew one relay, so it failed if that died; it now knows all. A version that does not decode was `unavailable`; relays now forward `VerifyContent` too.

**Rejected.** The tunnel, which drops the node's certificate. A TCP proxy between gateways, which would hide a node's address from the indexers.

**Cost.** While it misses a group, a gateway probes all groups and gateways up to five times a second. Forwarded pages are outside the forwarding gateway's budgets, and bounded by the sender's.
Reads that began before the probes settled still fail. The simulator has no relay.

**Tests.** `TestGatewaysThatMissDifferentGroupsReadThroughEachOther`, `TestRelayedReadMovesToAnotherRelay` and `TestRelayedReadNamesAnUndecodableVersion`.
