package cluster

import (
	"slices"

	"github.com/civet-labs/cutlog/internal/model/apierror"
)

// IsStopped reports whether a node was removed, and is known to have stopped.
func (v *View) IsStopped(id NodeID) bool {
	_, found := slices.BinarySearch(v.StoppedNodes, id)
	return found
}

// MarkStopped adds removed nodes to StoppedNodes. It refuses a member, which may start again and accept tokens.
func (v *View) MarkStopped(nodes []Node) error {
	for _, stopped := range nodes {
		if listed, _ := v.FindNode(stopped.ID); !listed.Removed {
			return apierror.New(apierror.InvalidArgument, "node %d is not removed, so it cannot be recorded as stopped", stopped.ID)
		}
		if index, found := slices.BinarySearch(v.StoppedNodes, stopped.ID); !found {
			v.StoppedNodes = slices.Insert(v.StoppedNodes, index, stopped.ID)
		}
	}
	return nil
}
