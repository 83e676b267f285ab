// Package reader serves reads from indexers and sequencers, for the public client and the gateway.
// docs/internals/reader.md is an overview.
//
// The transport records every field that is coded with Coder.Position, which keeps reads at "latest" monotonic. A test
// of package protocol fails if a response has a position that is coded otherwise.
//
// After a hash mismatch, the reader asks every member of the group, and one whose bytes fail too decodes the version
// from the logs. If that fails, the error is "undecodable_content". Without such a verdict it is "unavailable".
//
// A stream's timeout applies to each of its calls, and restarts while a response is arriving.
//
// A read retains its content, outside the cache's limit, until a save that names that version applies or the path is
// read again. The save can then be a delta, and the read after a conflict receives only deltas.
package reader
