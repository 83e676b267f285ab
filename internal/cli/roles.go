package cli

import (
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/server/aggregator"
	"github.com/civet-labs/cutlog/internal/server/gateway"
	"github.com/civet-labs/cutlog/internal/server/indexer"
	"github.com/civet-labs/cutlog/internal/server/logserver"
	"github.com/civet-labs/cutlog/internal/server/node"
	"github.com/civet-labs/cutlog/internal/server/resolver"
	"github.com/civet-labs/cutlog/internal/server/sequencer"
)

var roleStartFuncs = map[cluster.Role]node.StartFunc{
	cluster.Sequencer:  sequencer.Start,
	cluster.LogServer:  logserver.Start,
	cluster.Aggregator: aggregator.Start,
	cluster.Resolver:   resolver.Start,
	cluster.Indexer:    indexer.Start,
	cluster.Gateway:    gateway.Start,
}
