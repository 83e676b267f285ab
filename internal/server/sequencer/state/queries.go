package state

import (
	"slices"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/raftstore"
)

// ExcludeDraining returns a copy of ids without the draining nodes.
func (s *State) ExcludeDraining(ids []cluster.NodeID) []cluster.NodeID {
	return slices.DeleteFunc(slices.Clone(ids), s.View.IsDraining)
}

// HasLatestTag reports whether an earlier release's tag named protocol.LatestName exists.
func (s *State) HasLatestTag() bool {
	_, exists := s.Tags[protocol.LatestName]
	return exists
}

// IsRemoved reports whether the applied view marks the node as removed.
func (s *State) IsRemoved(id cluster.NodeID) bool {
	node, _ := s.View.FindNode(id)
	return node.Removed
}

// DescribeLog returns an empty description for a nil log.
func DescribeLog(log *Log) *protocol.LogDescription {
	if log == nil {
		return &protocol.LogDescription{}
	}
	description := &protocol.LogDescription{
		Owner:      protocol.LogOwner{Gateway: log.Gateway, Epoch: log.Epoch, Generation: log.Generation},
		Recovering: log.HasFencedSegment(), Cut: log.getCut(),
	}
	for _, live := range log.Live {
		description.Segments = append(description.Segments, live.SegmentState)
	}
	return description
}

// CloneNextView returns a view to edit. It applies only directly after the current one.
func (s *State) CloneNextView() *cluster.View {
	view := s.View.Clone()
	view.Version++
	view.Groups = view.ListGroups() // derived groups would change with the nodes
	return view
}

// ReadSegments adds to response the stored segments among ids, and up to pageLimit of those after response.After.
func ReadSegments(
	store raftstore.Reader, shard cluster.ShardID, ids []protocol.SegmentID, pageLimit int, response *protocol.SegmentStates,
) error {
	for _, id := range ids {
		var stored protocol.SegmentState
		found, err := readRow(store, makeSegmentKey(shard, id), &stored)
		if err != nil {
			return err
		}
		if found {
			response.Known = append(response.Known, stored)
		}
	}
	if pageLimit == 0 {
		return nil
	}
	start, end := makeSegmentKey(shard, response.After+1), makeKey(prefixSegment, uint64(shard)+1)
	return scanRows(store, start, end, func(_ []byte, stored *protocol.SegmentState) bool {
		response.Page = append(response.Page, *stored)
		return len(response.Page) < pageLimit
	})
}

// CompletePage adds the progress of live segments, which their rows lack, and sets LastPage.
func (s *State) CompletePage(shard cluster.ShardID, response *protocol.SegmentStates) {
	lastListed := response.After
	for index := range response.Page {
		lastListed = response.Page[index].ID
		if live := s.Segments[lastListed]; live != nil {
			response.Page[index] = live.SegmentState
		}
	}
	_, isShardKnown := s.View.FindShard(shard)
	response.LastPage = isShardKnown && lastListed >= s.NewestSegments[shard]
}

// ReadCutEnd returns the last position of a cut, or 0 if there is no such row.
func ReadCutEnd(store raftstore.Reader, number uint64) (uint64, error) {
	var cut protocol.Cut
	if found, err := readRow(store, makeKey(prefixCut, number), &cut); err != nil || !found {
		return 0, err
	}
	return getCutEnd(&cut), nil
}

func getCutEnd(cut *protocol.Cut) uint64 {
	position := cut.FirstPosition - 1
	for _, entry := range cut.Entries {
		position += entry.Count
	}
	return position
}
