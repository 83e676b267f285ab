# A revoked token stays revoked

## Problem

Tests got 200 for a revoked admin token in four ways:

1. An added node fetched its first view from the clients' route, which omits revocations. The version was current, so no sequencer corrected it.
2. A node with an old disk trusted its saved view.
3. `token revoke` returned up to a heartbeat before the nodes knew.
4. After a wipe and a bootstrap, the cluster key was the same and the list was empty.

## A starting node

| Evidence required before a token is accepted | Verdict |
| --- | --- |
| Any sequencer's view | That sequencer may have been rolled back with the same host. |
| A linearizable read | Safe, but a node that restarts while the sequencers are down would serve no reads. Worse, `node override-gate` needs a token exactly when there can be no leader. |
| **That read, or a node that has had one; for the recovery routes, a majority of the voters** | Chosen. The recovery routes return no content. |

What remains: a node that is paused or cut off from every other accepts a token that was revoked meanwhile, and can confirm a starting node that reaches only it.
A lease would end that, but also saves while the sequencers are down. Creating a token is the one lasting effect that the leader did not check, so it now reads the view from the leader first.

## A second bootstrap

Tokens that a gateway issues are signed with a key derived from the history ID. Their form did not change.

That cannot work for `admin.token`, which exists before any history: with the same files and empty disks, a second bootstrap is indistinguishable from the first.

| Option | Verdict |
| --- | --- |
| Refuse offline tokens older than the bootstrap | Depends on clocks, and breaks the documented set-up. |
| Refuse a second bootstrap with the same credentials | Needs a record beside the credentials too, and punishes clusters that revoked nothing. |
| Refuse the earlier release's tokens in a new history | Breaks a cluster that was planned with that release and is bootstrapped with this one. |
| **Record revocations beside the key** | They last as long as what makes the token valid. |

Nodes write the record, `token revoke` adds it to the operator's directory, and the first leader of a history commits its host's record with the history ID.
It is one empty file for each ID, because several processes of a host write it. An offline token does return if no copy of the credentials has the record,
for example if the data was deleted before this release ever ran on it.

## The resulting rules

A node that starts cannot know whether its disk is current. It responds to tokens with 503 until it has this evidence:

| Evidence | Tokens are accepted for |
| --- | --- |
| the list of revocations from the leader, or from a node that has had it since its own start and knows of no further revocation | everything |
| the newest list among a majority of the voting sequencers | status, metrics and `node override-gate` |

If you delete the data and bootstrap again with the same credentials:

| Token | In the new cluster |
| --- | --- |
| created by the running cluster | invalid, because it is bound to the history ID |
| signed offline (`admin.token`, `--cluster-dir`), or by a release without history IDs | valid, unless it was revoked |

For the second row, each node records revocations beside its credentials, in `revoked-tokens-v1/`: one empty file for each token ID.
If no host that responds can write that file, `token revoke` exits 1. With read-only credentials, create the file yourself and repeat the command.
`token revoke` also records them in the directory that `cluster init` wrote, if the CA file is in it or `--cluster-dir` names it.
The sequencers adopt the record of every host, also after a restore. Keep that record whenever you copy credentials. If no copy has it, run `cluster init` for new keys.
