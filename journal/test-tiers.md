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
