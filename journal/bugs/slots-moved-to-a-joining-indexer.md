# Slots moved to a group on a joining indexer's proof

**Symptom.** A simulator seed that loses all indexers moved slots to a group whose three members were dead. Only the group's joining indexer held them, and it serves nothing. The seed appeared when a change of the cuts' messages gave every seed another trace.

**Cause.** A move waits for all of a group's indexers except those that are draining and down. If that leaves only joining ones, their proofs sufficed.

**Fix.** A member must be among the provers. A joining indexer becomes one as soon as it proves the group's own slots, and the move follows.
