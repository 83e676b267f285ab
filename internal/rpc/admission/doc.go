// Package admission decides which of a node's calls run: by class, in turns between
// the callers of a class, and within byte budgets.
//
// A flow is one client connection, or one HTTP client behind a gateway. Flows take turns within a class. Within a flow,
// a call that has already run comes first, then later steps of an operation, then new operations. Calls that have spent
// half of their timeout in the queue come last.
//
// A read for a rebase or a retry, or of a file that the client has cached, passes the other flows a bounded number of
// times. Otherwise an edit of several files would be stale on every attempt.
//
// Once reads of files have waited for half a second, flows with few of them pool their turns, and the newest read gets
// each. A read that has waited for ten seconds comes first. Other flows keep their turns, as does a client without other work.
//
// A call reserves its expected response before it runs, and holds the actual size until that is written. A client with
// too many unwritten bytes gets no turn. A read of content learns its size only by running. If its response does not
// fit, that is dropped, and the handler runs again with a reservation.
package admission
