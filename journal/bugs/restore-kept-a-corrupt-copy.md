# A restore could not resume after a corrupt object was put back

**Found by** an independent tester (a model) of disks.

**Symptom.** One bit was flipped in the first of a file's two objects. The restore named the second. After the first was put back, it
failed with "file exists" until the new archive was emptied.

**Cause.** A checksum covers a file, so the copier had uploaded the first object before it could verify it.

**Fix.** The error names every object of the file. If the new archive has an object with other bytes, the copier verifies its files in the
source, and only then replaces it.

**Rejected.** Deleting the uploads after a failed checksum misses a copy that is interrupted before the file's end. Verifying before each
upload reads every large file twice.

**Test.** `TestRestoreVerifiesFilesAndCopiesOnlyWhatIsMissing`.
