# A review for what can be deleted

A model that had written none of the code reviewed the 100,000 lines added since ce48c43.
It found little to delete: about 90 lines net, nearly all of them wrappers and small copies. No mechanism was found that a later one had replaced.
The growth comes from features (the archive, search, mounts, merging imports, repair), so only removing a feature would shrink the code much.

## Method

| Check | Result |
| --- | --- |
| `deadcode` from the programs | 2 functions that only tests call |
| `deadcode -test` | 2 methods of a test helper |
| A type-checked count of the reads and writes of every field, and the uses of every method and constant | 1 unused method, a few fields and accessors that only tests read, 8 options that only tests set |
| The same count without the `Code` methods, which read and write every field of a message | 3 message fields that no receiver reads. No linter finds these. |
| Runs of 4 or more equal lines, without imports and declarations; functions that share 55% of their token sequences | about 320 pairs; those examined were nearly all lock-and-return shapes and flag declarations |
| `unparam` for exported functions, `modernize`, `wastedassign`, `iface` | 1 loop that is a library call; the other findings implement interfaces |
| Names in the Python and TypeScript clients and the scripts that occur once | only the public API |
| Searches for paths of one machine, diary comments and everyday words in names | 1 name (`folder`, for a case folder) |

The reviewer read the production files that gained 12 or more lines in: `rpc`; the archive, gateway, indexer, log server, node and resolver; most of the sequencer's checkpoints;
`cli`, `deploy`, `client`, `access/rebase` and `access/removal`; the mount, MCP server and revert; about half of the checkout; and `storemerge` and `treemerge`.
The other git packages, the sequencer's other packages, `model`, `platform`, `bench`, the simulator, the tests and most of both HTTP clients got only the checks above.

## Deleted

| What | Lines deleted | Lines added |
| --- | --- | --- |
| Servers: `Floors.Position`, `Status.IsMember`, `Tracker.FindPeer`; one copy each of the poll of the archiver, the listing of partitions and the encoding of an archived value; three copies of the condition that a role stores data; repeated parsers of query parameters | 90 | 65 |
| Tools and tests: eight copies of the condition that a mode is regular, a second `ResolveDirectory`, aliases left by the split into packages, three copies of `waitForProblem`, the repeated run of a mutant, and the unused pause of the test S3 server | 161 | 98 |

## Kept

| What | Why |
| --- | --- |
| `Headers.IsTrimmed` and `SegmentStates.TrimmedCheckpoint`, which no receiver reads | Both were deleted, and put back. The overload simulation charges for each byte. Without the first, the seed of a known issue passed by chance; without the second, its rate went from 170 to 144. Delete them with the next change of a message. |
| `State.TrimmedCheckpoint`, which only feeds that field | It is part of a stored format. |
| `SignGrant`, `PublishInOrder`, `ResolveSerially` and about ten accessors that only tests call | The simulator or the tests of several packages use them, so each package would need a copy. |
| Options that only tests set, such as `MaxPageLength` and `MaxCachedAgents` | They let a small test reach a limit. |
| The JSON view beside the encoded one in `PeerView` | A node learns from it that the cluster's version is too new, and says so instead of failing to decode. |
| The git packages' handling of earlier releases, the checkout's migrations, and `EncodingDelta` | They read stored data. |
| The gateway's decoder and encoder of JSON strings, the MCP transport and the CONNECT client | A library call would do the job, but their comments name what it lacks: speed, bounded memory, survival of a bad line, or the socket. |
| `getParentPath` and the walk over ancestors in the checker and the tests' models | An oracle must not share code with what it checks. |
| `GetParentPath` in `localfs` and in `history`; the two `AddAncestors`; the two timeout wrappers of `indexquery` | Each is 1 to 12 lines. Sharing them would add as many lines, or an import across layers. |
| The launch of `cutlog dev` in each shell benchmark, `bench_cold_start.py` and `bench_search.py` | Each script is the method of a recorded figure, and measures what no other does. A new benchmark should use `dev_cluster.py`. |
| `bench-writes.sh` and `bench-overload.sh` beside `bench_saves.py` | Only they pin one role to a bottleneck. |
| Tests with nearly equal bodies (21 pairs) | The pairs of tests differ in their input, so each is a scenario. The pairs of helpers have under 10 lines. |
| `sendRequest` and `openAgent` in several packages of `test/` | They differ in client, credentials and result, or have 4 lines. |
