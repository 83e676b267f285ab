package state

import (
	"slices"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/server/sequencer/raftstore"
)

// setView installs the next view. It completes the parts that depend on the commands since the view was proposed.
func (s *State) setView(store raftstore.Transaction, view *cluster.View) *apierror.Error {
	if refusal := s.CheckArchiveURL(view.ArchiveURL); refusal != nil {
		return refusal
	}
	if view.ArchiveURL != s.View.ArchiveURL {
		clearCoverage(store, &s.Begun) // its objects are in the other archive
		s.writeCheckpointState(store)
	}
	for index := range view.Drains {
		if drain := &view.Drains[index]; !s.View.IsDraining(drain.Node) {
			drain.LastSegment = s.NewestSegments[drain.Shard]
		}
	}
	if s.View.HasLatestTag && s.HasLatestTag() {
		view.HasLatestTag = true // the tag may have been set again since the view was proposed
	}
	if view.Retention.Generation != s.View.Retention.Generation {
		view.Retention = s.PlanRetention(view.Retention.Oldest)
	}
	s.View = view
	s.writeRow(store, []byte{prefixView}, view)
	return nil
}

// CheckArchiveURL returns nil if the view may change to url.
func (s *State) CheckArchiveURL(url string) *apierror.Error {
	switch {
	case url == s.View.ArchiveURL:
	case s.HasCheckpoint():
		return apierror.New(apierror.InvalidArgument,
			"the archive cannot change: %s has checkpoints, which may be the only copy of old positions", s.View.ArchiveURL)
	case url == "":
		return apierror.New(apierror.InvalidArgument, "the archive URL is empty")
	}
	return nil
}

// PlanRetention returns the retention after a collection of the positions below before. It is the current one if nothing more expires.
func (s *State) PlanRetention(before uint64) cluster.Retention {
	current := s.View.Retention
	planned := cluster.Retention{Generation: current.Generation + 1, PurgeGeneration: current.PurgeGeneration, Oldest: max(before, current.Oldest)}
	for _, position := range s.Tags {
		if 0 < position && position < planned.Oldest {
			planned.Tagged = append(planned.Tagged, position)
		}
	}
	slices.Sort(planned.Tagged)
	planned.Tagged = slices.Compact(planned.Tagged)
	if planned.Oldest <= max(current.Oldest, 1) && slices.Equal(planned.Tagged, current.Tagged) {
		return current
	}
	return planned
}
