# A second index line broke patch readers

Found by an independent tester (a model) of patches. libgit2 and JGit refused every patch with a binary file, because of the index line with SHA-256 ids. Only git's parser had been tried.

Now that line is written only if the store has an import from a SHA-256 repository. The import of such a repository's working tree leaves a tag for this.

The cost is one query for the tags in a command that prints a binary patch. Without sequencers it waits up to 3 seconds.

Tests: `TestBinaryPatchHasOneIndexLineWithoutASHA256Import`, `TestObjectFormatIsQueriedOnceAndTheMarkerGivesBothIndexLines`.
