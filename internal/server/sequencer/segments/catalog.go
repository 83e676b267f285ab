package segments

import (
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/controller"
	"github.com/civet-labs/cutlog/internal/server/sequencer/state"
)

// maxLogQueryCount bounds the queries that wait for a read index. The sender repeats one that is dropped.
const maxLogQueryCount = 1 << 16

// HandleQueryLog responds with a linearizable description of one log.
func (c *Catalog) HandleQueryLog(from protocol.Address, query *protocol.QueryLog) {
	if c.logQueryCount >= maxLogQueryCount || change.ValidateAgentName(query.Agent) != nil {
		return
	}
	c.logQueryCount++
	c.Raft.ReadIndex(func(err error) {
		c.logQueryCount--
		if err != nil {
			c.Sender.Send(from, &protocol.Redirect{Leader: c.Raft.GetLeadership().Leader})
			return
		}
		c.logs.findLog(c.Environment, query.Agent, func(found foundLog) {
			description := state.DescribeLog(found.Log)
			description.Nonce, description.IsSuspended = query.Nonce, c.State.Suspensions.IsSuspended(query.Agent)
			c.Sender.Send(from, description)
		})
	})
}

// maxQueriedSegmentCount bounds a response to about 3 MiB.
const maxQueriedSegmentCount = 16384

// Catalog responds to queries about segments and logs. Every sequencer has one.
type Catalog struct {
	*controller.Environment
	// logQueryCount is the number of QueryLog requests that wait for a read index.
	logQueryCount int
	logs          logFinder
}

// HandleQuerySegments confirms query.Nonce only on the leader.
func (c *Catalog) HandleQuerySegments(from protocol.Address, query *protocol.QuerySegments) {
	response := &protocol.SegmentStates{After: query.After}
	if query.Nonce == 0 || c.ServingTerm == nil {
		c.sendSegmentStates(from, query, response)
		return
	}
	c.Raft.ReadIndex(func(err error) {
		if err == nil {
			response.ConfirmedNonce = query.Nonce
		}
		c.sendSegmentStates(from, query, response)
	})
}

// sendSegmentStates responds from memory where it can: log servers poll for
// ever, and nearly always about live segments and a page that is empty.
func (c *Catalog) sendSegmentStates(from protocol.Address, query *protocol.QuerySegments, response *protocol.SegmentStates) {
	var storedIDs []protocol.SegmentID
	for _, id := range query.IDs[:min(len(query.IDs), maxQueriedSegmentCount)] {
		if live := c.State.Segments[id]; live != nil {
			response.Known = append(response.Known, live.SegmentState)
		} else if id <= c.State.LastSegment {
			storedIDs = append(storedIDs, id)
		}
	}
	pageLimit := int(min(query.Limit, uint32(c.Limits.PageSegmentCount)))
	if query.After >= c.State.NewestSegments[query.Shard] {
		pageLimit = 0
	}
	finish := func() {
		c.State.CompletePage(query.Shard, response)
		response.TrimmedCheckpoint = c.State.TrimmedCheckpoint
		c.Sender.Send(from, response)
	}
	if len(storedIDs) == 0 && pageLimit == 0 {
		finish()
		return
	}
	c.ReadInBackground(func() error {
		return state.ReadSegments(c.Storage, query.Shard, storedIDs, pageLimit, response)
	}, finish)
}
