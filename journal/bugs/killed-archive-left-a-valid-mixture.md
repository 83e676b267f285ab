# A killed `archive -o` left a valid archive of two positions

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** After SIGKILL, `tar -t` accepted a file with 178 old files, 20 new ones and 2 torn ones.

**Cause.** The output is [overwritten in place](archive-destroys-output-on-full-disk.md), from its end, because a rename loses its owner, links and mount. With equal file sizes, old and new headers line up.

**Fix.** The first block is made invalid before any other previous byte changes, and is written last. Zeros would not do: they are an empty archive.

**Cost.** A kill during that copy still costs the previous output, and the blocks are not flushed in order, so a power loss can leave a mixture.

**Test.** `TestPartlyReplacedOutputIsNoValidArchive`.
