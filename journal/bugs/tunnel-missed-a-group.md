# A tunnel did not reach a group that its gateway missed

**Found by** an independent tester (a model) of histories under faults.

**Symptom.** Each of two gateways was cut off from another group of indexers. HTTP reads worked, but a tunnelling client with one gateway URL could not list files, nor read those of one group.

**Cause.** A tunnel was relayed only to a gateway that reached every group. The [relays for single slots](gateways-missed-different-groups.md) served only the gateway's own calls.

**Fix.** A tunnel to an indexer of a missed group is relayed to a gateway that reaches that group's slots. It is relayed at most once, with the client's own token, like any other request.

**Cost.** In that partition, a client with several URLs also takes the second hop, where it used to change gateways. A tunnel that is opened just after its relay was paused waits 10 s before the retry.
A relayed tunnel outlasts its partition, and is not ended when its relay falls silent, because it belongs to the local route. If that relay is paused later, the client's listings stop for 5 to 6 s, not 1 s.

**Test.** `TestTunnelReachesAGroupThatItsGatewayMisses`.
