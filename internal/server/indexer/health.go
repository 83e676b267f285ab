package indexer

import (
	"github.com/civet-labs/cutlog/internal/model/cluster"
)

// GetHealth implements node.Service.
func (s *service) GetHealth() cluster.Health {
	status, embedded := s.follower.status.Load(), s.resolver.GetHealth()
	group, _ := s.environment.Views.Get().FindGroupOf(s.environment.Self.ID)
	cause, disagreement := status.DescribeUnreadiness(group), ""
	if other, found := s.environment.Views.Get().FindNode(status.DisagreeingResolver); found {
		disagreement = "the history of its slots differs from that of the resolver on " + other.Name
	}
	return cluster.Health{
		Ready: cause == "" && embedded.Ready, Position: status.Position,
		Detail: cluster.JoinDetails(embedded.Detail, cause, disagreement, s.verifier.describeProblems()),
	}
}
