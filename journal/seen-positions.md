# The minimum for reads at latest

Each caller recorded the positions of its own response, and tags, status and errors did not. After any of them showed position 2, a lagging indexer served version 1.

| Option | Verdict |
| --- | --- |
| Add the missing calls | The next response type would forget again. |
| Every response carries its node's position | A view refresh would raise the minimum, so reads would wait for positions that nobody showed. |
| **Decoding reports the highest position** | Chosen. A new type inherits it from its entries, heads and outcomes. |

A test visits the fields of every response type by reflection. It found one field that we had missed, and one in a call that was added at the same time.
Errors now have a `position` field. Python records positions in its JSON decoder's hook, at every depth.
Three positions do not come from a call, and are still recorded by hand: a save's outcome, a follow's progress, and a probe of `/readyz`.
