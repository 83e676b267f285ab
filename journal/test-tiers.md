# Three tiers of tests

## Problem

There was one tier. `.ci/run` took 30 minutes on 32 cores, with its phases in series, and nothing shorter covered the whole tree.
`go test` also failed whenever an edit moved the text of a mutant, so each change of the protocol's code had to repair the mutants first.

## Decision

| Tier | Contents | Mechanism |
| --- | --- | --- |
| `go test -short ./...` | unit tests, a few seeds, smoke tests | The functions that start a cluster skip the test, unless it is marked as a smoke test. |
| `.ci/run` | every test, plain and with `-race`; linters; the release; the large tests | Phases run side by side, each with its own log. |
| `.ci/extended` | mutants, and long seed runs | One seed count scales all the runs. |

One skip in the cluster helpers covers about 580 tests. A `testing.Short` check in each test would have to be remembered in every new one.

The simulator runs each seed in one goroutine, so it is left out of the `-race` phase.
The plain and the `-race` phases stay in series, and `-p` stays limited: on an overloaded machine the flushes of large files have made other tests time out.

## Measurements

All were taken once, on a machine that ran other work.

`go test -short ./...` took 156 s: 1,164 tests passed and 580 were skipped. The slowest packages were `slotstore` (125 s) and the simulator (82 s).

Packages on two cores, before the archive's tests and the merge models were added:

| Package | Seconds |
| --- | --- |
| `test/failover` | 210 |
| `test/timeouts` | 201 |
| `test/histories` | 200 |
| `test/faults` | 186 |
| `test/status` | 177 |
| `test/security` | 142 |
| `test/promises` | 135 |
| the simulator | 92 |

None is near Go's timeout of 600 s, so none was split.

## Shortening CI again

The run had grown to 25 minutes on 32 cores: 415 s of plain tests, and then four phases with `-race` of 709 to 787 s each. Two of those were the slot store's.

| Cause | Change | Measured on three shared cores |
| --- | --- | --- |
| About 45 of the slot store's tests ran in series. | All are parallel. One `-race` phase runs them beside the builds and the large tests, since their disks are in memory. | 100 s of CPU with two seeds; the longest test took 13 s. |
| The harness compared 1,024 heads by reflection at each open. | It compares them with `!=`. | That was 21% of a profile of two tests with `-race`. |
| The large revert was divided by 200,000 directories, whose paths sum to 400 MB for each change. It exceeded its 3 minutes with `-race`. | 8 MiB of paths divide it, still into three changes. A unit test covers all four limits, and `.ci/extended` keeps the deep paths. | 101 s with `-race`. The kill followed the first change in 3 of 3 runs. |
| Two tests gave many waits one context, and so asserted speed. | Each wait has its own timeout. | `TestSmallDisksTurnOverAndEveryRoleRecovers` passed in 222 s with `-race` before that. |
| The last phases ran 5 packages each. | They run 7 and 8, on the cores that the slot store has left. | Not measured. |

The summary now lists every test that took over 90 s, and the first failed assertions of each phase. The one report of a failed restore test had held only a node's log.

A change with the most directories remains slow in the product, because each directory's row has its whole path.
