// Package history serves queries about the history. The changes come from the
// resolvers' blocks, through a cache. The slots only say which positions are worth reading.
//
// # Deferred winners
//
// The conflict rule defers a winner that is an old deletion or a file below the path. This package asks the slots for
// it, and all callers share the search for one change. While a group is down, it also reads the history backwards, for
// at most 2^20 positions. An outcome whose winner is older waits for the group.
package history
