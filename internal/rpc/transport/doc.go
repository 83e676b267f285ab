// Package transport connects nodes and clients. Every node has one HTTP port. A peer upgrades one request to a stream,
// which carries framed messages and calls. Plain HTTP serves the public API, probes, metrics and the first view.
// docs/internals/rpc.md is an overview.
//
// A client that cannot reach a node opens the same streams through a gateway's "/v1/tunnel/". A proxy can hide a dead
// connection from TCP, so both ends of a tunnelled stream send keepalives.
//
// A Go client takes its history ID from its gateway, and treats a node of another history as down. Calls fail with
// "history_mismatch" only while no node or gateway responds with the client's history, and a gateway has another.
//
// # Retries and hedges
//
// The first definite result of Call wins and cancels the other attempts. Only "unavailable" and "overloaded" are not
// definite. The next attempt depends on the last one:
//
//   - After a lost connection or "unavailable", an untried node is asked at once, for free.
//   - After "overloaded", an untried node is asked at once, if the retry budget or a probe pays for it.
//   - If the attempt is late, an untried node is asked after the hedge delay, if the budget or a probe pays for it.
//     This is free for a long poll, and if the late node has been silent since another overtook it.
//   - The same node is asked again after a backoff. That is free after a lost connection, because all calls share one
//     dial.
//
// A probe is one periodic attempt beyond the budget, which finds the end of an outage. The hedge delay is a multiple of
// the alternative's expected latency, so nobody hedges when all nodes are late. No hedge starts while bytes of a
// response arrive, and CallProgress restarts the caller's timeouts.
//
// The responses of a busy group of indexers have the load of each member. A call then tries a member after the others
// with the probability that it announces, and the hedge delay grows with the alternative's utilization and queue delay.
//
// A target has an outage when each of its nodes has failed, has left a ping unanswered, or has held the call for
// seconds. Its fallback nodes are tried only then, by all callers in the same order.
package transport
