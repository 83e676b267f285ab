package cluster

import (
	"slices"

	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// ServerBoot is one run of a log server.
type ServerBoot struct {
	Node NodeID
	Boot uint64
}

// Code implements codec.Value.
func (s *ServerBoot) Code(c *codec.Coder) {
	codec.Uint(c, &s.Node)
	codec.Uint(c, &s.Boot)
}

// AcceptedLoss is an operator's consent to give up the records of Shard, up to position Through, that none of Servers can read.
// It names their boots, because a server that restarts on another disk may lack records that were not lost at the time.
type AcceptedLoss struct {
	Shard ShardID
	// Through is only a bound, which no client sees: a restore from copies may end the history before it.
	Through uint64
	Servers []ServerBoot
}

// Code implements codec.Value.
func (l *AcceptedLoss) Code(c *codec.Coder) {
	codec.Uint(c, &l.Shard)
	codec.Uint(c, &l.Through)
	codec.Values(c, &l.Servers)
}

// AcceptedLosses has the newest AcceptedLoss of each shard. It is immutable.
type AcceptedLosses []AcceptedLoss

// WithLoss returns a copy in which added replaces the entry of its shard.
func (l AcceptedLosses) WithLoss(added AcceptedLoss) AcceptedLosses {
	return append(slices.DeleteFunc(slices.Clone(l), func(loss AcceptedLoss) bool { return loss.Shard == added.Shard }), added)
}

// PermitsTombstone reports whether the archive may omit the record of shard at position, which lackedBy have confirmed to lack.
func (l AcceptedLosses) PermitsTombstone(shard ShardID, position uint64, lackedBy []ServerBoot) bool {
	mayHold := func(server ServerBoot) bool { return !slices.Contains(lackedBy, server) }
	return slices.ContainsFunc(l, func(loss AcceptedLoss) bool {
		return loss.Shard == shard && position <= loss.Through && !slices.ContainsFunc(loss.Servers, mayHold)
	})
}
