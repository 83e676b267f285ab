# Programs that compare `NodeStatus` no longer compiled

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** `==`, `slices.Equal` and map keys on `client.NodeStatus` compile with f23ab09, and failed afterwards.

**Cause.** The public type is an alias of an internal one, which had gained the slice `UnreachablePeers`.

**Fix.** The field is a `NodeIDList`, which is a string. Its encoding is the same.

**Cost.** One allocation for each list that is not empty.

**Test.** `TestReleasedComparableTypesStayComparable`.
