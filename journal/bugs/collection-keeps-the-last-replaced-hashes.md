# `gc --before N --now` keeps the hashes that change N replaced

**Found by** two independent testers (models), of the core and of the operator's tools. **It is open.**

**Symptom.** A secret is saved at position 2 and replaced at 3. After `gc --before 3 --now`, the diff from 2 to 3 still has its SHA-256, and so do the indexers' tables and the archive.
The tree digests at 2 and 3 confirm a guess too.

**Cause.** Change N is retained, and what it did is its difference from the tree at N − 1. So the rows and the head at N − 1 are kept and served on purpose.

**A failed attempt.** The indexers refused the diff from N − 1 and the head there. The expected failure then passed, but `show N` failed, and with it `TestEveryInterfaceAfterCollection`.
`show` could take its files from the change's header instead. But a checkout's search for renames and the check of a file's identity compare the old hashes of that change.
Without them a move at N looks like a deletion and a new file, which can send an edit to the wrong file. The attempt also left the hashes on every disk.

A whole fix must expire change N but keep its tree. That needs separate oldest positions for trees and changes in the view, the slots' tables and the resolvers' blocks, and was not tried.

**What to do.** Save any further change, and pass N + 1.

**Test.** `TestKnownIssueCollectionKeepsTheHashOfTheLastReplacedVersion`.
