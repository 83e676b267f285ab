# Tokens, grants and revocation

## Problem

Agents write straight to log servers, so 300 ports must enforce the same rules as the gateway. Two promises limit the design: saving needs no sequencer
after `open`, and a revoked token stops within seconds, on open connections too.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| How does a node know a token? | a table in the sequencers' state; a MAC under a cluster key; a signature | A MAC. A table would put every token into every view, and the first admin token would need a running cluster. A signature would keep hosts from creating tokens, but a host's certificate already lets it send Raft messages, so nothing would be protected. |
| How does a log server know whose segment it is? | ask a sequencer; trust the writer; a grant | A grant: the segment's description with a MAC, sent with every append and compared with the cached copy. Trusting the writer would let a token for one agent claim another's segment ID. It costs about 80 bytes a save. |
| Who may seal? | the new writer, as first designed; only nodes | Only nodes, because recovery [runs in the leader](recovery-in-the-leader.md). Otherwise each writer token would need to seal, read and copy records. |
| How does revocation spread? | short-lived tokens; a list in the view | The list. Short lifetimes depend on clocks, and their renewal on a sequencer. The view already reaches each node with its 200 ms heartbeat. |

Authorization is one function over message types whose default is "nodes only", so a new message is safe until someone lists it. A test sends every registered
message with an admin's token to each role. It failed once, as it should, when `AnnounceDurable` was opened to writers.

## What we got wrong

- The gateway answered an unclean URL with 400 before it looked for a token. Nothing leaked, but "no token can do nothing" is easier to check without exceptions.
- The tunnel for clients that cannot reach the nodes must not dial with the gateway's certificate, or a reader would become a node. It dials without one, and a token
  takes precedence over a certificate. The test of roles covers it.

## Cost

A token is verified once for each node and then found in a map. [revocation.md](revocation.md) says when a starting node accepts one.

## What no token allows

No token may seal a segment, report a tail or send a Raft message. A direct append to a log server needs the agent's token and
a grant for the segment that the sequencers signed. A node that relays a request to the sequencers checks its token, and they ignore a node that has missed a revocation.

File content is served as `application/octet-stream` with `nosniff` and a sandbox policy, so a browser never runs it.

Without TLS, each port refuses requests with a foreign `Host` or `Origin`, which a web page could forge.
