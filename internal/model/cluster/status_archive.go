package cluster

import "github.com/civet-labs/cutlog/internal/platform/codec"

// ArchiveStatus describes the archive in Status.
type ArchiveStatus struct {
	URL string `json:"url"`
	// CheckpointNumber is 0 before the first committed checkpoint. The age counts from the choice of its position.
	CheckpointNumber     uint64 `json:"checkpoint_number"`
	CheckpointPosition   uint64 `json:"checkpoint_position"`
	CheckpointAgeSeconds uint64 `json:"checkpoint_age_seconds"`
	// Damage names a missing or corrupt object of the last checkpoint, or is empty.
	Damage string `json:"damage,omitempty"`

	// Only the leader knows the remaining fields.

	// LagSeconds is for how long some change has been in no checkpoint with a marker. Unlike the age, it is 0 in an idle cluster.
	LagSeconds uint64 `json:"lag_seconds"`
	// LastFailure is empty unless a step has failed since the last checkpoint.
	LastFailure string `json:"last_failure,omitempty"`
	// CollectionWaitsFor is empty unless a collection is incomplete.
	CollectionWaitsFor string `json:"collection_waits_for,omitempty"`
}

// Code implements codec.Value.
func (s *ArchiveStatus) Code(c *codec.Coder) {
	c.String(&s.URL)
	c.Position(&s.CheckpointPosition)
	for _, field := range []*uint64{&s.CheckpointNumber, &s.CheckpointAgeSeconds, &s.LagSeconds} {
		codec.Uint(c, field)
	}
	c.String(&s.Damage)
	c.String(&s.LastFailure)
	c.String(&s.CollectionWaitsFor)
}
