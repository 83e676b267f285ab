package sequencing

import (
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/raftstore"
)

// A segment's state takes at most about 200 bytes.
const (
	maxPageSegmentCount    = 2048
	maxQueriedSegmentCount = 16384
)

func (m *Machine) handleQuerySegments(from protocol.Address, query *protocol.QuerySegments) {
	response := &protocol.SegmentStates{After: query.After}
	if query.Nonce == 0 || m.leader == nil {
		m.sendSegmentStates(from, query, response)
		return
	}
	m.node.ReadIndex(func(err error) {
		if err == nil {
			response.ConfirmedNonce = query.Nonce
		}
		m.sendSegmentStates(from, query, response)
	})
}

// sendSegmentStates answers from memory where it can: log servers poll for
// ever, and nearly always about live segments and a page that is empty.
func (m *Machine) sendSegmentStates(from protocol.Address, query *protocol.QuerySegments, answer *protocol.SegmentStates) {
	var storedIDs []protocol.SegmentID
	for _, id := range query.IDs[:min(len(query.IDs), maxQueriedSegmentCount)] {
		if live := m.state.segments[id]; live != nil {
			answer.Known = append(answer.Known, live.SegmentState)
		} else if id <= m.state.lastSegment {
			storedIDs = append(storedIDs, id)
		}
	}
	pageLimit := int(min(query.Limit, uint32(m.config.Limits.PageSegmentCount)))
	if query.After >= m.state.newestSegments[query.Shard] {
		pageLimit = 0
	}
	finish := func() {
		m.completePage(query.Shard, answer)
		m.config.Sender.Send(from, answer)
	}
	if len(storedIDs) == 0 && pageLimit == 0 {
		finish()
		return
	}
	m.config.ReadInBackground(func() error {
		return readSegments(m.config.Storage, query.Shard, storedIDs, pageLimit, answer)
	}, finish)
}

func readSegments(store raftstore.Reader, shard cluster.ShardID, ids []protocol.SegmentID, pageLimit int, answer *protocol.SegmentStates) error {
	for _, id := range ids {
		var stored protocol.SegmentState
		found, err := readRow(store, makeSegmentKey(shard, id), &stored)
		if err != nil {
			return err
		}
		if found {
			answer.Known = append(answer.Known, stored)
		}
	}
	if pageLimit == 0 {
		return nil
	}
	start, end := makeSegmentKey(shard, answer.After+1), makeKey(prefixSegment, uint64(shard)+1)
	return scanRows(store, start, end, func(_ []byte, stored *protocol.SegmentState) bool {
		answer.Page = append(answer.Page, *stored)
		return len(answer.Page) < pageLimit
	})
}

// completePage adds the progress of live segments, which their rows lack, and sets LastPage.
func (m *Machine) completePage(shard cluster.ShardID, answer *protocol.SegmentStates) {
	lastListed := answer.After
	for index := range answer.Page {
		lastListed = answer.Page[index].ID
		if live := m.state.segments[lastListed]; live != nil {
			answer.Page[index] = live.SegmentState
		}
	}
	_, isShardKnown := m.state.view.FindShard(shard)
	answer.LastPage = isShardKnown && lastListed >= m.state.newestSegments[shard]
}
