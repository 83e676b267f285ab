package protocol

import (
	"github.com/civet-labs/cutlog/internal/model/checkpoint"
	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// The leader's calls for restore points and the scrub.
var (
	// PollScrub with Goal 0 starts a read of every object. What that finds is known to the next PollBackup.
	PollScrub         = defineCall[ProgressRequest, Progress](210, "PollScrub", getControlProfile)
	ListRestorePoints = defineCall[Empty, RestorePointList](211, "ListRestorePoints", getControlProfile)
	// PollRebuild is PollBackup for an archive whose objects are lost for good. It lets the leader write to an emptied one.
	PollRebuild = defineCall[ProgressRequest, Progress](212, "PollRebuild", getControlProfile)
	// PollFlush with Goal 0 asks for a checkpoint of the head and the tags. That is no backup, so it displaces none.
	PollFlush = defineCall[ProgressRequest, Progress](214, "PollFlush", getControlProfile)
)

// RestorePointList has the last marker, and what the scrub has found in its checkpoints.
type RestorePointList struct {
	Marker checkpoint.Marker
	Damage checkpoint.Damage
}

// Code implements codec.Value.
func (l *RestorePointList) Code(c *codec.Coder) {
	l.Marker.Code(c)
	l.Damage.Code(c)
}
