package indexer

import (
	"github.com/civet-labs/cutlog/internal/model/cluster"
)

// GetHealth implements node.Service.
func (s *service) GetHealth() cluster.Health {
	status, view, disagreement := s.feedHost.status.Load(), s.environment.Views.Get(), ""
	if other, found := view.FindNode(status.DisagreeingResolver); found {
		disagreement = "the history of its slots differs from that of the resolver on " + other.Name
	}
	health := status.BuildHealth(view, s.environment.Self.ID, s.resolver.GetHealth())
	health.Detail = cluster.JoinDetails(health.Detail, disagreement, s.verifier.describeProblems(), s.store.DescribeProblem())
	return health
}
