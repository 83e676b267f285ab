# The import of a checkout deleted tracked files

**Found by** an independent tester (a model) of the tools.

**Symptom.** `import --replace` of an unedited checkout deleted its submodules, and the tracked files that match an ignore rule.

**Cause.** The import asked the checkout only for exclusions.

**Fix.** It also reads the checkout's records. No rule applies to a tracked path, and a submodule's commit is read from the store.

**Cost.** A checkout has only the hash of a submodule's commit, so one of another cluster is left out, and listed as ignored.

**Tests.** `TestDirectoryImportKeepsWhatACheckoutTracks`.
