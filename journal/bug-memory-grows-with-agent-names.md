# Memory grows with every agent name (open)

**Found by** an independent tester (a model) of limits and scale, at c366985. Each name made one save, and every agent was closed.

| Live heap, MiB | 100,000 names | 600,000 names | Control, which reopens names |
| --- | --- | --- | --- |
| Sequencer | 66 | 290 | 26 |
| Resolver | 62 | 257 | 111 |

A name costs a sequencer 470 bytes and, against the control, a resolver 250. A sequencer's resident memory peaked at 678 MiB. `cutlog mcp` without `--agent` uses a new name each time it starts.

**Cause.** Both roles keep the state of every agent's log in memory, also after it is closed.

**Not fixed**, and no fix was tried. It matters from millions of names; the README states it as a limit. There is no test.
