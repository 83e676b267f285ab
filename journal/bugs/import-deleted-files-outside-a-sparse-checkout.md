# An import deleted the files outside a sparse checkout

**Found by** an independent tester (a model) of the write path.

**Symptom.** `import --replace` of a checkout with `--prefix` deleted every stored file outside the prefixes, with exit 0 and no warning. A sparse git working tree kept them.

**Cause.** The import read a checkout's tracked and ignored files, but not its prefixes, so each absent file was a deletion.

**Fix.** A stored file outside the prefixes stays, with a warning, unless it collides with a file of the source. This also holds for a checkout below the source. The prefixes decide, and not a list of paths, because the checkout has no record of the other files.

**Cost.** To reduce the store to a sparse checkout's files, import a copy without `.cutlog`.

**Tests.** `test/imports/sparse_import_test.go`.
