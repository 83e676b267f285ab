// Package proxy serves the gateway's API on a Unix socket, with the rights of one token (journal/local-proxy.md).
//
// A session is one token in one history, and is replaced when the cluster refuses either. A proxy lacks a node's
// rights, so it differs from a gateway:
//
//   - It takes over another process's log instead of forwarding a save to it.
//   - It tunnels through a gateway to a role that it cannot reach, as any Go client does.
//   - It polls for the view instead of receiving it.
//   - It uses cached content only after an indexer has responded for that version, because its view may lack a
//     redaction.
package proxy
