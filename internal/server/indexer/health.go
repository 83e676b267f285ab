package indexer

import (
	"fmt"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/server/indexer/feed"
)

// An indexer is not ready beyond maxReadyLag positions behind a resolver.
const maxReadyLag = 100_000

func isLagging(status *feed.Status) bool {
	return !status.HasSource || status.Position < status.StartPosition || status.ResolverPosition > status.Position+maxReadyLag
}

// GetHealth implements node.Service.
func (s *service) GetHealth() cluster.Health {
	status, embedded := s.follower.status.Load(), s.resolver.GetHealth()
	cause, disagreement := s.describeUnreadiness(status), ""
	if other, found := s.environment.Views.Get().FindNode(status.DisagreeingResolver); found {
		disagreement = "the history of its slots differs from that of the resolver on " + other.Name
	}
	return cluster.Health{
		Ready: cause == "" && embedded.Ready, Detail: cluster.JoinDetails(embedded.Detail, cause, disagreement), Position: status.Position,
	}
}

// describeUnreadiness ignores incoming slots, because their owner still serves them.
func (s *service) describeUnreadiness(status *feed.Status) string {
	group, _ := s.environment.Views.Get().FindGroupOf(s.environment.Self.ID)
	switch behind := group.Slots.Subtract(status.CurrentSlots); {
	case !status.HasSource:
		return "it waits for a resolver"
	case isLagging(status):
		return fmt.Sprintf("catching up: at position %d of %d", status.Position, status.ResolverPosition)
	case !status.HasAssignment || !status.HasStartPosition:
		return "it has not learned the slot map and the head from the sequencers since it started"
	case !status.CopyingSlots.Intersect(behind).IsEmpty():
		return fmt.Sprintf("catching up: copying %d of its %d slots from a peer", behind.Len(), group.Slots.Len())
	case !behind.IsEmpty():
		return fmt.Sprintf("catching up: %d of its %d slots are behind", behind.Len(), group.Slots.Len())
	}
	return ""
}
