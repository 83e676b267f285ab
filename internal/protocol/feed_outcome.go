package protocol

import (
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// FeedOutcome is the compact outcome of one change. Each element of Feed.Outcomes is a concatenation of them.
// Decoding one allocates nothing, because most have no subscriber at a given indexer.
type FeedOutcome struct {
	Log      LogID
	Agent    []byte
	Sequence uint64
	Status   change.Status
	// Conflicts is an encoded ConflictList. It is empty unless the change lost, and also if only the history has them.
	Conflicts []byte
}

// Code implements codec.Value.
func (o *FeedOutcome) Code(c *codec.Coder) {
	codec.Uint(c, &o.Log)
	c.Bytes(&o.Agent)
	codec.Uint(c, &o.Sequence)
	codec.Uint(c, &o.Status)
	c.Bytes(&o.Conflicts)
}

// ConflictList is the conflicts of one change.
type ConflictList []change.Conflict

// Code implements codec.Value.
func (l *ConflictList) Code(c *codec.Coder) { codec.Values(c, (*[]change.Conflict)(l)) }
