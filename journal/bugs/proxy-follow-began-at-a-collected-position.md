# After `gc`, a follow without a start failed through a local proxy

**Found by** an independent tester (a model) of the connectors.

**Effect.** `list_history(follow=True)` raised `position_expired` once after each collection. A gateway started at the oldest retained change.

**Cause.** The default start is the oldest position of the server's view. A collection waits for the gateways' views, but not for a proxy's, which can be 45 s old.

**Fix.** A proxy fetches the view before it selects that default.

**Cost.** One round trip for each such follow.

**Test.** `TestFollowWithoutAStartBeginsAtTheOldestPosition`.
