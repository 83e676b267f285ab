package cli

import (
	"github.com/civet-labs/cutlog/internal/aggregator"
	"github.com/civet-labs/cutlog/internal/cluster"
	"github.com/civet-labs/cutlog/internal/node"
)

var roleStartFuncs = map[cluster.Role]node.StartFunc{
	cluster.Aggregator: aggregator.Start,
}
