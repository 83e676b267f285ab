# Suspicions

These cases were suspected at f23ab09, but nobody had tried them, or they had not repeated. A result without a find covers only the runs that were made.

| Suspicion | Result |
| --- | --- |
| **Stores** | |
| The flush of a resolver's chunk fails | [Bug](bugs/resolver-trusts-unwritten-chunk.md), fixed. |
| `EIO` in an indexer's manifest or `node.state` | [Bug](bugs/read-error-is-not-repaired.md), fixed. |
| `EUCLEAN` | The same bug, and [another](bugs/corrupt-inode-caused-a-restart-loop.md). A corrupt inode of `node.state` or `slots` still needs an operator. |
| A loaded sequencer's store is deleted | [Bug](bugs/commits-into-deleted-raft-log.md), fixed. |
| An indexer that cannot write exhausts its memory | [Measured](store-faults.md) by a developer (a model): 590 MiB after 240 s, and still growing. Not run to a bound. |
| **Operations** | |
| One address alternates between two machines | [Bug](bugs/two-machines-on-one-voter-address.md), open. |
| Hosts bootstrap from unequal cluster files | Tried without a find by an independent tester (a model) of the operator's procedures, with different shards. |
| `add-host` copies an old port after a move | That tester saw it once. Only [the procedure](../docs/operations.md) changed: it says to edit the file that the command copies. Not tried again without that step. |
| `override-gate` with five voters, or one that returns | Tried without a find by that tester. |
| Log servers run behind a partition after a forced removal | [Bug](bugs/removed-log-servers-acknowledge.md), open. The [false receipt](bugs/lost-save-got-another-receipt.md) is fixed. |
| **Clients** | |
| TLS and large uploads through a relay | Tried without a find by an independent tester (a model) of the clients, with 128 MiB and more. |
| A filtered follow exceeds the frame limit | Tried without a find by that tester, who did not confirm that a page reached the limit. |
| `depth=1` is slow for many directories | Tried without a find by that tester: under 1 s for 33,000 and 100,000. The one slow run is unexplained. |
| MCP hosts refuse an array as a schema's `type`, or a default page | Not tried: no host was run. |
| **Tools** | |
| Checkouts on FUSE | Bugs: [without hard links](bugs/checkout-needed-hard-links.md), and [with an invisible writer](bugs/sweep-deleted-files-without-proof.md), which is partly fixed. |
| Checkouts on a case-insensitive file system | [Bug](bugs/sync-wrote-through-case-aliases.md), fixed. Tried only through FUSE; on one, a first checkout still merges colliding names. |
| Checkouts on NFS | Not tried. |
| A power loss during an export | [Bug](bugs/power-loss-undid-an-export.md) for a loss just after it, fixed with git 2.36 or later. A loss in mid-export was not tried. |
| `import --directory` of a sparse working tree | [Bug](bugs/directory-import-misreads-a-working-tree.md), fixed. |
| An export's branch is a symbolic ref | [Bug](bugs/export-moves-a-branch-in-use.md), fixed. |
| An import with `log.diffMerges` set | [Bug](bugs/import-keeps-a-deleted-file.md), fixed. |
| **Growth** | |
| Sequencers keep every agent | So did resolvers. [Fixed](idle-agents.md). |
| The memory of a backfill | Tried without a find by an independent tester (a model) of limits and scale: 383 MiB, and 281 MiB for 600,000 segments. |
| Latency rises with the history's length | Tried without a find by that tester: a p99 of at most 51 ms over 6 million saves. |
| HTTP clients with unbounded pools [collapse](overload.md) | It had not repeated, and was not tried again. |
