# The cluster version

Two releases must never compute different outcomes, so a new format needs a point after which every node can read it. That point is a field of the view, which is already committed, saved and delivered to all.

- **A member that is down blocks a rise.** Its last heartbeat is no proof, because it may return with an older binary. Version 2 is the exception: the handshake refuses anything older.
- **Stopping is not enough.** A node with an empty disk would work until it learned the view. So the others refuse its streams, and it learns the version by polling, which stays plain JSON.
- **The refusal has the code `unauthenticated`.** A code of its own would be clearer, but the writer of 1a5332c retries silently after any other. With that binary, `put`, `cat`, `ls` and `status` print the remedy in 30 ms.
- **An old node is only `unavailable` to a new peer.** A permanent refusal would let one forgotten host stop every client.
- **The destination is checked first.** The first version refused an old client of another cluster for good, when it reached a reused address. An existing test caught it.
