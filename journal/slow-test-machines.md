# Fault tests on two cores

## Problem

`go test ./...` passed on 32 cores and failed on both of two virtual machines with 2 cores. `TestWholeClusterIsKilled` and
`TestPausedNodeResumesUnderTheSameLoad` waited three minutes for outcomes, and the package ran into its timeout.

## Cause

The first fear was a hang after the kill. Counts printed every 4 s showed none: with two tests at once, 23 node processes and five loads, the machine was
saturated, and the HTTP load got 20 to 400 outcomes a second of the 400 offered. The Go load, which pipelines, kept up.

An HTTP agent sends one save at a time, so 30 agents reach 400 saves/s only if a save takes under 75 ms. The tests wait until the saves offered so far
have outcomes. With an open-loop backlog, that wait asserted the 75 ms. The release test made it worse: its flags differ from the test build's, so it
compiled every dependency again, which kept that package busy for almost 8 minutes.

## Decision

The tests were wrong, so they were replaced rather than tuned.

| Option | Verdict |
| --- | --- |
| A lower rate, or a longer timeout | Rejected: the same assertion with another threshold, and less load on fast machines. |
| At most 8 queued saves for each HTTP agent; further arrivals are skipped | Chosen. Every agent still has a save in flight during a fault, every offered save must still get an outcome, and the checker is unchanged. |

The benchmarks stay open loop. The release test runs with `-release`, which `.ci/run` passes.
[The final review](review-final.md#the-replaced-fault-tests) checked this change.

Afterwards `go test ./...` passed on both machines, in 5.8 and 6.5 minutes with a warm build cache. [The promise check](promise-check.md) reviewed the change.

## One dial timeout failed a connection

With five test suites running at once, `TestIndexersAreRebuiltFromLogsAlone` failed because a dial on loopback exceeded its 2 s. `Connect` made one attempt for each gateway, although it allows 30 s.
Two lost SYN packets would do the same to a user. It now repeats an attempt that timed out; the test did not change.

## A request with no end

With three copies of `test/faults` at once, `TestNoSaveDependsOnOneNode/gateway` hung: 12 HTTP agents waited for minutes on the paused gateway. The generator sends a request without cancellation when it judges every gateway unhealthy,
which a starved machine makes possible. Such a request now ends when another gateway is healthy. The test did not change.

## An unexplained failure

One more run of the suite failed under such load, and its output was lost. Two of its tests had left a node running after `Kill`, with its lock held. `FindLockHolder` reports no holder if it cannot open the lock file,
so we suspect that the test process ran out of descriptors. It peaked at 1,731, 2,361 and 7,507 of 20,000 in the three copies above, the last in the run that hung. That was not confirmed.

## Two packages near Go's timeout

The tests of later fixes took `test/campaign` to 554 s on two idle cores, and `test/failover` to 469 s. Go ends a package at 600 s, which the first reached when other work shared the cores.
Both are bound by CPU, since each test starts a cluster, so more parallelism would not help. `test/syncs` and `test/histories` now have part of their tests, unchanged but for the names of the helpers, which `campaigntest` and `failovertest` export.

## A kill that missed a restarting node

The harness signalled a node only while it held its directory's lock, to avoid a reused process ID. A node that joins a restored history executes itself again, and has no lock in between, so a kill could miss it.
The harness now keeps a process handle.

## Adjacent packages share two cores

After that split, `test/campaign` still reached 600 s on two cores of a loaded machine, beside its other half, which was then named `checkouts`. Go runs two packages at once there, in the order of their names.
That half is now `test/syncs`, whose neighbours mostly wait. The two model tests run 3 seeds by default, and `.ci/run` runs all 8.

## One timeout for the whole Python suite

`TestPythonClient` gave all Python tests together the three minutes that are meant for one wait. They take 55 s alone, and took 160 s and over 180 s beside other packages, the second time on a host that withheld a third of the CPU.
That asserted speed. Each file now has the timeout, on the same cluster and in the same order, and must run at least one test.

## Splitting three packages again

The suite had not run on two cores for many changes. Pairs of packages ran under `taskset` on two cores of a shared machine, with only Go, git and the base system.
Each figure is from one run. Compilations shared those cores, so the wall times are too high.

| Package, before | Beside | Wall time | Note |
| --- | --- | --- | --- |
| `test/promises` | `test/faults` | timeout at 600 s | About 120 s built the binary. Its parallel tests had not begun. |
| `test/faults` | `test/promises` | timeout at 600 s | About 120 s built the binary. Fewer than half of its clusters had run. |
| `slotstore` | `test/retention` | stopped at 472 s | 80 of 99 tests had ended, after 226 s of CPU time. |
| `test/retention` | `slotstore` | 528 s | About 150 s built the binary. It was not split. |
| `test/campaign` | four others, at first | 597 s | This run had three cores. |

- `test/campaign` became `campaign`, `exports`, `imports` and `merges`.
- `test/faults` became `faults`, `outages`, `disks`, `rebuilds`, `repairs`, `benches` and `resources`.
- The three longest tests of `test/promises` have subpackages. They keep their names, from which their seeds are derived.
- The slot store runs at most one seed for each core by default, so six cores run all six.

Fewer faults on small machines would have been a smaller change, but that changes a fault test's workload.

Afterwards `test/disks` took 132 s. `test/promises/largecluster` took 291 s, and `test/merges` beside it 431 s, with 176 s of CPU time.
The first runs about 30 processes, so it takes most of both cores from any neighbour. The whole suite was not run on two cores.

Seven further pairs then ran at once, on one disk and a host that withheld up to a quarter of the CPU.
`imports` took 468 s, `failover` 484 s, and `campaign`, `exports` and `resources` about 370 s each. The other new packages but `faults` took under 6 minutes.
The simulator was stopped at 514 s. With fewer seeds below eight cores, it took 192 s alone on two.

Two tests failed, and are not fixed:

- `TestNoSaveDependsOnOneNode/logserver` had 127 outcomes a second for 400 offered saves. Its backlog outlasted the drain timeout. `test/faults` was stopped at 515 s.
- `TestMoreAgentsThanDescriptorsAllSave` failed again, now after `Dial`'s 30 s. So the change below is not enough.

## A first request that the gateway evicted

`TestMoreAgentsThanDescriptorsAllSave` failed once in the run above: `Dial` returned EOF from a gateway at its connection limit.
Such a gateway evicts a connection that was silent for 1 s, but `Dial` repeated only an attempt that had taken 2 s. Both now use `transport.MinIdleTime`.
That cause was inferred from the code. The gateway does not log evictions.
