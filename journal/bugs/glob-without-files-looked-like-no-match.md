# A glob that selected no file looked like "no match"

**Found by** an independent tester (a model) who replayed reports about other products.

**Symptom.** `grep --glob src` and `--glob '*.go,*.py'` exited 1 without output, although files below `src` had the pattern.

**Fix.** After a search with a glob and no match, `grep` looks for the first file that the glob selects, and explains the syntax if there is none. The exit code stays 1, and the APIs still return an empty result:
a program may search for `*.py` in a tree that has none.

**Cost.** A second search, which ends at its first file, only after an empty result.

**Test.** `TestInterfaces/command_line` in test/search.
