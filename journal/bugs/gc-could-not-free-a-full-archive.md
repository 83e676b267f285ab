# `gc --now` could not free a full archive

**Found by** an independent tester (a model) of disks.

**Symptom.** A collection that would keep 1 MiB waited for ever with ENOSPC, and its attempts used up any space that the operator freed.

**Cause.** The job uploaded the whole backlog, expired content included, before it collected. Failed uploads stayed.

**Fix.** A failed job deletes its uploads. A job also omits the content of an expired put, unless a retained tree has it or a later put of its path is a delta.
Following each chain would omit more, but a mistake there loses a retained file, and deltas are small.

Collecting the archived part first is not possible: a delta in the backlog may need a base that this would delete.

**What remains.** The archive needs room for the backlog's rows and retained content, and for the rewritten tables, until the purge deletes the old ones.

**Cost.** A job that has expired positions reads the rows of their paths again.

**Tests.** `TestBacklogOmitsOnlyContentThatNothingRetainedNeeds`, `TestFailedJobLeavesNoObject`.
