# Final review

This review was made by a model that had written none of the code. It covered every change to code and tests from e57868f to 45f22bf, all of `docs/` and all of `journal/`.
[review-servers.md](review-servers.md) and [review-clients.md](review-clients.md) cover the code before that. Nothing was timed.

## Bugs

Both were found by reading. Neither loses data or affects a stored answer.

| Bug | Fix | Test |
| --- | --- | --- |
| A checkpoint copy that completed but was discarded, because the replay had overtaken it, left its start time in `replayPause`. A later failed copy then disabled the pause for twice the time since, which could be hours. | A discarded copy counts as a failed one. | `TestDiscardedCopyDoesNotCountTowardALaterFailure`, which failed before the fix |
| The report files of `bench` had no format version, and `bench merge` accepted any JSON. That included the output of `bench --json`, which lacks the histograms that the merged percentiles come from. | The files carry `format_version`, and any other is refused. Files from earlier commits are refused too. | `TestOnlyAReportFileOfThisVersionIsRead` |

## Structure

| Finding | Change |
| --- | --- |
| The process's CPU time was read in four places. | `internal/cputime` |
| Four places parsed the query and then parsed it again for the timeout; three of them applied the same minimum. | `parseQuery` returns both, and `parseSaveQuery` applies the minimum. |
| A takeover repeated `trackWriter`, and the resolver had two copies of a path's parent. | one function each |
| Files with two jobs: the indexer's replica, and the log store's reader and checkpoints | `indexer/resolve.go`, `logstore/readahead.go`, `logstore/cache.go` |
| Tokens, the log index's rows and the lines of `git ls-tree` had no fuzz test. The send queue's on-demand writer had no unit test. | added |
| `scripts/plot_latency.py` was neither linted nor typed. | It is in CI, and draws the same file. |
| One needless export, two constants without a comment, several unclear comments, and a benchmark file named as a test of history | fixed |

`deadcode -test` reports nothing. No unbounded queue was found, and the only assertions of a duration are in virtual time. `FuzzS2` ran for two minutes
(1.7 million inputs) and each new fuzz test for 5 s, with no failure.

## Documentation

Every flag that follows a `cutlog` command in the docs was compared with `--help`. The examples of the HTTP and Python pages, `cluster init`, `add-host`, a short `bench`, `merge` and `verify` were run, and the metric names
were compared with a `dev` cluster's. The sizes and timeouts in `docs/internals` and `docs/formats` were compared with the named constants, and relative links and anchors were checked by a script. Those all agreed.

| Finding | Change |
| --- | --- |
| The code table named 27 of the 52 packages. | It names all at the top level of `internal/`. |
| The index's load time stood twice, and the copy in `internals/indexer.md` omitted the two runs of 3 s. The import's time and the limits stood twice. | once each |
| `performance.md` quoted runs of earlier variants. | moved to [save-path.md](save-path.md#stolen-cores) |
| Missing: the index's batch lengths, the conditional open in the writer, the minimum timeout of `/v1/agents`, the report file | added |

## The replaced fault tests

[slow-test-machines.md](slow-test-machines.md) bounds the backlog of an HTTP agent in the fault tests. That keeps every safety check: a skipped arrival is never offered, every offered save still needs an outcome, each
wait for progress still needs 200 more outcomes than had been offered, and the history is verified as before. The fault table does not set the bound. `waitForOffers` would never return for a stalled HTTP load, and no test uses it with one.

## Left as it is

| Finding | Reason |
| --- | --- |
| The table of [performance-faults.md](earlier-figures/faults.md) predates the second round of [save-path.md](save-path.md), and the long-history table predates the location cache. | They need a quiet machine. |
| The simulator never opens with `previous_epoch`. | The sequencers' rule did not change. The writer, the gateway and the Python client each have a test. |
| Python's read of the epoch has a timeout of its own, so `open_agent` can take twice `timeout`. | It is bounded, and needs two outages in a row. |
| `errStaleLocation` would escape from `ReadHeader` or `ReadRecord` after a `ReadBody` of the same record with the same reader. | No caller mixes them, and the answer would be "unknown". |
| Python's tar reader is not fuzzed. | It reads only a gateway's archives, and the client and its tests use only the standard library. |
| `BenchmarkScatteredReads` repeats the log server's three-line countdown to the next read-ahead. | Sharing it would add state to every `Reader`. |
| `codec.Uint` repeats `binary.AppendUvarint`, and `loadgen` has its own `http.RoundTripper`. | Both have gains in [save-path.md](save-path.md); the first was not measured alone. |
| The search for duplicates also lists import blocks and the `Code` methods of messages. | They share a shape, not logic. |
