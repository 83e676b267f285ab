package cli

import (
	"github.com/civet-labs/cutlog/internal/aggregator"
	"github.com/civet-labs/cutlog/internal/cluster"
	"github.com/civet-labs/cutlog/internal/gateway"
	"github.com/civet-labs/cutlog/internal/indexer"
	"github.com/civet-labs/cutlog/internal/logserver"
	"github.com/civet-labs/cutlog/internal/node"
	"github.com/civet-labs/cutlog/internal/sequencer"
)

var roleStartFuncs = map[cluster.Role]node.StartFunc{
	cluster.Sequencer:  sequencer.Start,
	cluster.LogServer:  logserver.Start,
	cluster.Aggregator: aggregator.Start,
	cluster.Indexer:    indexer.Start,
	cluster.Gateway:    gateway.Start,
}
