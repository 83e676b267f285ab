# A checkout stored a relative socket path

**Symptom.** After `checkout DIRECTORY --server unix:socket`, commands inside the checkout looked for the socket in their own working directory.

**Fix.** `checkout` and `mount` store the absolute path. Other commands keep the relative one, because a socket's path has at most 107 bytes.

**Test.** `TestCheckoutFindsASocketThatWasNamedByARelativePath`.
