# `save` missed a mapped write on overlayfs over tmpfs

**Found by** a developer (a model) during earlier checkout fixes; it was a known issue.

**Symptom.** A write through `mmap` left a trusted signature unchanged.

**Cause.** tmpfs updates no timestamp for it, and overlayfs hides the type of its upper layer.

**Fix.** On overlayfs, each scan tests a mapped write on `.cutlog/clock`. If the mtime stays, it records no signature.

**Cost.** There, every scan reads every file, as on tmpfs.

**Test.** As root, `TestSignaturesAreNotTrustedOnOverlayFSOverTmpfs`.
