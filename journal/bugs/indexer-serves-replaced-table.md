# An indexer served a table that another had replaced

**Found by** an independent tester (a model) of the write path.

**Symptom.** An older copy was put over the directory of a running indexer that had been rebuilt since. After a restart, listings omitted a
file and its read returned 404, with a clean status.

**Cause.** A rebuild used the same table numbers again, and a start compared only each table's size with the manifest. Another table of that
size has valid block checksums.

**Fix.** A table of rows is compared with the manifest's XXH64 before its first use, and again if its modification time changes. Each start
skips a random count of numbers, so an older copy replaces no different table, not even between two checks. A deleted table is found within
2 s.

**Rejected.** Reading all tables at the start, whose time would grow with the history.

**Cost.** After a start, the first query of each table of rows reads all of it.

**Tests.** `TestReplacedTableOfEqualSizeIsDamage`, `TestRebuildReusesNoTableName`, `TestDirectoryThatIsDeletedWhileOpenIsDamage`.
