# A revocation counts only what a node or the operator has stated

**Problem.** `token revoke` exited 0 while a node accepted the token, in three known cases: a firewall that sends resets, a port that no responding node knew, and a silent removed node.
Each came from [inferring that a node is stopped](bugs/revoke-takes-a-running-node-for-stopped.md). Reading the code showed three more inferences:
any 503 counted as a starting node, any 401 as the refusal of an own token, and a node that was healthy afterwards as one that the leader had waited for.

**Rule.** Every node has confirmed, has acknowledged its removal, or is named in `--assume-stopped`. A confirmation is a 200 whose body names the node, so no failure and no other server can pass for one.
The check of the ICMP error queue is gone. A client that reaches only the gateways uses their tunnel, in place of the health check.

**Removed nodes.** The view lists them for good, so a cluster that replaces a node each week has 250 after five years.

| Option | Verdict |
| --- | --- |
| Name them in each command | The command grows for ever, and operators learn to paste it unread. |
| Skip those removed long ago | That is another inference: a partition has no time limit. |
| Keep the names in a file beside the credentials | Each operator would have another list, and a node could not add itself. |
| Leases | They would stop all reads in an outage of the sequencers. |
| A list in the view | Chosen. It costs one or two bytes for each removed node, and one view change. |

A node adds itself after it has closed its port and its connections, so the statement is true when it is made. It tries for 5 s, which covers the election after a removed leader.
`node remove` returns before that, so a revocation waits up to 3 s for such an acknowledgement before it fails.

Members are never on the list. A stopped member starts again, and nothing would take it off.
A removed node that responds is not recorded either, even if the operator names it.

**A token that revokes itself** can make no further request to the sequencers, and no gateway tunnels for it. Its error therefore says to use another admin token, and omits `--token-file` from the command that it prints.

**Cost.** A revocation during a host's outage now needs a second command. The first one has committed it, so the running nodes refuse the token as early as before.

**Tests.** The three former known issues, as `TestRevokeFailsFor…`, each run the printed command. The simulator records nodes as stopped while their removal is under way, and has two mutants for that.
