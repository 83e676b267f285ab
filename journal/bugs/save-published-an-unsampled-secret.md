# `save` published an unsampled line of an absent withheld file

**Found by** an independent tester (a model) of the checkout fixes.

**Symptom.** A withheld file, a tracked template plus a password, left the checkout for one scan. An edited copy with another name was then published.

**Cause.** The exemption for license headers asks for a shared line that no tracked file has, but sees only 16 sampled lines. All were the template's.

**Fix.** A full sample of published lines proves nothing, so it gets no exemption. Any other sample is compared with every line of the new file.

**Cost.** A deleted near copy of a tracked file refuses the new files that resemble it, as it did while it existed.

**Still open.** A copy that drops every sampled unpublished line, and keeps an unsampled one, is published. Storing the hash of every line would close that, but each scan decodes the samples of whole withheld directories. [Storing only a near copy's own lines](deleted-withheld-copy-refuses-a-move.md) published other secrets, and was undone.

**Test.** `TestCopyOfAnAbsentFileWithOnlyPublishedSampledLinesIsRefused`, `TestKnownIssueSavePublishesAnUnsampledLineOfAnAbsentFile`.
