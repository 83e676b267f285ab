package resolver

import (
	"fmt"
	"strings"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/server/resolver/ordering"
)

// A resolver is not ready beyond maxReadyLag positions, or after maxReadyBlockedTime without a header.
const (
	maxReadyLag         = 100_000
	maxReadyBlockedTime = time.Second
)

func isLagging(status ordering.Status) bool {
	return status.LatestPosition > status.Position+maxReadyLag || status.BlockedFor > maxReadyBlockedTime
}

// GetHealth implements node.Service.
func (s *service) GetHealth() cluster.Health {
	if !s.mustResolve(s.environment.Views.Get()) {
		return cluster.Health{Ready: true}
	}
	current := s.instance.Load()
	if current == nil {
		return cluster.Health{Detail: "loading the resolver's state"}
	}
	status := current.getStatus()
	var details []string
	if status.BlockedFor > maxReadyBlockedTime {
		details = append(details, fmt.Sprintf("position %d waits for a header from shard %d (%s)",
			status.Position+1, status.BlockedShard, formatMembers(s.environment.Views.Get(), status.BlockedShard)))
	} else if isLagging(status) {
		details = append(details, fmt.Sprintf("catching up: at position %d of %d", status.Position, status.LatestPosition))
	}
	if source := current.copySource.Load(); source != nil {
		details = append(details, "copying the history of "+source.Name)
	}
	if disagreement := current.disagreement.Load(); disagreement != nil {
		details = append(details, *disagreement)
	}
	hasCapacity := current.store.HasCapacity()
	switch {
	case current.store.IsDiskFull():
		details = append(details, "its disk is full, and its history waits in memory")
	case !hasCapacity:
		details = append(details, "it resolves no more until its disk has taken the queued history")
	}
	return cluster.Health{Ready: hasCapacity && !isLagging(status), Detail: strings.Join(details, "; "), Position: status.Position}
}

func formatMembers(view *cluster.View, id cluster.ShardID) string {
	shard, _ := view.FindShard(id)
	var names []string
	for _, member := range shard.Members {
		if node, found := view.FindNode(member); found {
			names = append(names, node.Name)
		}
	}
	return strings.Join(names, ", ")
}
