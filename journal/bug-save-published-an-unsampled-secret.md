# `save` published an unsampled line of an absent withheld file

**Found by** an independent tester (a model) of the checkout fixes.

**Symptom.** A withheld file, a tracked template plus a password, left the checkout for one scan. An edited copy with another name was then published.

**Cause.** The exemption for license headers asks for a shared line that no tracked file has, but sees only 16 sampled lines. All were the template's.

**Fix.** A near copy of a tracked file [records all of its own lines](bug-deleted-withheld-copy-refuses-a-move.md), and each line of a similar file is compared with them.

**Failed attempt.** Denying the exemption to a full sample of published lines refused edited moves of the template. It also missed a copy that dropped the sampled unpublished lines and kept another.

**Cost.** 8 bytes of state for each such line.

**Test.** `TestCopyOfAnAbsentFileWithOnlyPublishedSampledLinesIsRefused`, `TestCopyOfAnAbsentFileWithOneUnsampledLineIsRefused`.
