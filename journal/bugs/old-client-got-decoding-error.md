# An old client got a decoding error

**Found by** an independent tester (a model) of operations.

**Symptom.** A client of 85212ec failed on the view, without the remedy.

**Cause.** The version check applied only to requests with a cluster ID, which the first one lacks.

**Fix.** It also applies to a request for the view that names a version.

**Cost.** None.

**Tests.** `TestOldClientGetsTheRemedyInsteadOfItsFirstView`.
