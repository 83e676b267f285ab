package state

import (
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/server/sequencer/raftstore"
)

// setView installs the next view. It completes the parts that depend on the commands since the view was proposed.
func (s *State) setView(store raftstore.Transaction, view *cluster.View) *apierror.Error {
	if refusal := s.CheckArchiveURL(view.ArchiveURL); refusal != nil {
		return refusal
	}
	for _, shard := range s.View.Shards {
		if _, remains := view.FindShard(shard.ID); !remains && !s.IsShardCovered(shard.ID) {
			return apierror.New(apierror.Unavailable, "shard %d has got a segment since its retirement was proposed", shard.ID)
		}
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
	if proposed := &view.Retention; proposed.GetExpiryGeneration() > s.View.Retention.Generation {
		view.Retention = s.PlanRetention(proposed.Oldest, proposed.PurgeGeneration == proposed.Generation)
	}
	s.View = view
	s.writeRow(store, []byte{prefixView}, view)
	return nil
}

// IsShardCovered reports whether the committed checkpoint has every record that a shard holds or will hold.
func (s *State) IsShardCovered(shard cluster.ShardID) bool {
	return s.NewestSegments[shard] <= s.Committed.LastSegment && len(s.Committed.TrimPositions[shard]) == 0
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
