# Tokens that expire, and write prefixes

## Problem

In a trial, one agent's token overwrote the CI configuration. Tokens also lived until they were revoked, and the cluster holds 10,000 revocations.

## Who enforces

Resolvers could give such a change the status `invalid`, but a rebuild would then need every token's limits, and the time of each save. So the nodes that acknowledge enforce the limits, and the history has no trace of them.
A gateway writes many tokens' changes into its own segments, so it checks each request. A Go client appends directly, so the log servers check. They already parse each header, and the check is a loop over its paths.

## How the limits reach a log server

| Option | Result |
| --- | --- |
| In the segment's replicated row | Not built. It changes a stored format for something that no recovery needs. |
| The client asks for its token's scope, and a log server closes the stream on a mismatch | Built first, and its tests passed. But a Go client behind `cutlog proxy` learns the scope once. After the proxy took a new token it would have asked for the old scope for ever, and renewing is the purpose of an expiry. |
| **The node that checks the token writes its scope into the open, and a log server refuses a grant with another scope** | The writer knows nothing of scopes. A refusal makes it open a new segment, as after a restart. |

The comparison with the connection's token is needed. Without it, a holder could keep a grant from an earlier, broader token, or get one without limits in the response to a release.

A grant without limits is 2 bytes longer, and is recognized without decoding. Prefixes travel with each record, hence their limit of 2 KiB.

## Expiry

A session ends at its expiry by the mechanism of revocation, which closes its connections. A paused node may read waiting records before that timer runs, so each record and each HTTP save is also checked against the clock.
The client's clock decides nothing. An admin token that expires cannot create a later one, or its expiry would mean nothing.

## What a prefix allows

- A file at the prefix's own path is refused. It could be a symlink, and would block the directory.
- Assertions are reads, and may name any path.
- Tags are refused, because they pin history against `gc` and record the lineage of imports. `import` therefore refuses before its first save, instead of at its last tag. `export` records itself in the git directory, as with a reader's token.

A token with limits has the version `cutlog2`, so a node of an earlier release refuses it instead of ignoring the limits. A token without limits is unchanged.
