# A power loss undid an export

Suspected by an independent tester (a model) of the tools. In a copy of a mounted ext4 image, taken after `export` had exited with 0, the branch did not exist.
An `import --replace` in between would have relied on that export.

By default git flushes neither loose objects nor refs, and it never flushes a directory. The export sets `core.fsync=objects,reference`, which git 2.36 introduced, and flushes the ref's directories.
The objects' directories are not flushed, so their entries rely on a file system that journals metadata in order. A power loss while git holds the ref's lock can leave that lock file, which git's error names.

The cost is one `fsync` for each loose object (git packs more than 100), for the ref, and for each of its directories.

Test: `TestExportSurvivesAPowerLoss`, which is skipped without the right to mount.
