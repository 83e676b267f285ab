# A directory import published an ignored file at a tracked directory's path

**Found by** an independent tester (a model) of the fix for [flagged files below a file](import-kept-a-flagged-file-below-a-file.md).

**Symptom.** A sparse working tree omitted `third_party/`, and an ignored file or symlink had that name. `import --directory --replace` published it, and deleted the stored files below it. `git add .` does neither. Before that fix the import failed if the files were flagged.

**Cause.** One set held the paths that git lists and their directories, so a file passed for being listed.

**Fix.** The set records which paths git listed itself, and only those can be files. The next tester (a model) found the same mistake in the import of a checkout, whose records now count for a file only at its own path.

**Cost.** None.

**Test.** `TestDirectoryImportOmitsAnIgnoredFileAtThePathOfATrackedDirectory`, `TestImportOfACheckoutOmitsAnIgnoredFileAtThePathOfATrackedDirectory`.
