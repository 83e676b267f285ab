package control

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

const (
	// statusTimeout is the wait for a sequencer, and probeTimeout that for a node's /readyz.
	statusTimeout       = time.Second
	probeTimeout        = time.Second
	maxConcurrentProbes = 256
)

// NoLeaderEffect says what stops and what continues without a sequencer leader.
const NoLeaderEffect = "outcomes, head reads, tags and opening agents wait; open agents still get acknowledgements"

// Observation is what is known about one node.
type Observation struct {
	cluster.Health
	// IsDown means that the node is silent. Detail then says how that is known.
	IsDown bool
}

// GetStatus returns the cluster's status. If no sequencer answers, it asks every node.
func (c *Client) GetStatus(ctx context.Context) (*cluster.Status, error) {
	sequencerContext, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	status, err := callLeader(sequencerContext, c, protocol.GetStatus, &protocol.StatusRequest{})
	switch {
	case err == nil:
		return status, nil
	case ctx.Err() != nil || !transport.IsRetryable(err):
		return nil, err
	}
	return c.probeStatus(ctx), nil
}

func (c *Client) probeStatus(ctx context.Context) *cluster.Status {
	view := c.dialer.Views.Get()
	observations := make([]Observation, len(view.Nodes))
	var group errgroup.Group
	group.SetLimit(maxConcurrentProbes)
	for index, node := range view.Nodes {
		if !node.Removed {
			group.Go(func() error {
				observations[index] = c.probeNode(ctx, node.ID)
				return nil
			})
		}
	}
	_ = group.Wait() // no probe returns an error
	status := BuildStatus(view, 0, func(index int) Observation { return observations[index] })
	status.Problems = slices.Insert(status.Problems, 0, "no sequencer answers: "+NoLeaderEffect)
	return status
}

func (c *Client) probeNode(ctx context.Context, id cluster.NodeID) (observation Observation) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	response, err := c.dialer.Do(ctx, id, transport.Request{Method: http.MethodGet, Path: "/readyz"})
	if err == nil {
		defer response.Body.Close()
		err = json.NewDecoder(response.Body).Decode(&observation.Health)
	}
	if err == nil {
		return observation
	}
	if detail, isUp := strings.CutPrefix(apierror.From(err).Message, "not ready"); isUp {
		return Observation{Health: cluster.Health{Detail: strings.TrimPrefix(detail, ": ")}}
	}
	return Observation{Health: cluster.Health{Detail: "it does not answer on its port"}, IsDown: true}
}

// BuildStatus lists the nodes of view, with the problems that follow from their
// health alone. observe describes view.Nodes[index]. leader may be 0.
// docs/status.md lists every problem text.
func BuildStatus(view *cluster.View, leader cluster.NodeID, observe func(index int) Observation) *cluster.Status {
	status := &cluster.Status{ClusterID: view.ClusterID, ClusterVersion: view.ClusterVersion, Problems: []string{}}
	shardIDs := map[cluster.NodeID]cluster.ShardID{}
	for _, shard := range view.Shards {
		for _, member := range shard.Members {
			shardIDs[member] = shard.ID
		}
	}
	unusableNames := map[cluster.ShardID][]string{}
	observations := map[cluster.NodeID]Observation{}
	for index, node := range view.Nodes {
		if node.Removed {
			continue
		}
		observation := observe(index)
		listed := cluster.NodeStatus{
			Node: node, Health: observation.Health, Healthy: observation.Ready && !observation.IsDown,
			Leader: node.ID == leader, Shard: shardIDs[node.ID], Draining: view.IsDraining(node.ID),
		}
		status.Nodes = append(status.Nodes, listed)
		status.Position = max(status.Position, listed.Position)
		observations[node.ID] = observation
		if !listed.Healthy || listed.DiskFull {
			unusableNames[listed.Shard] = append(unusableNames[listed.Shard], node.Name)
		}
		if problem := describeNode(observation); problem != "" {
			status.Problems = append(status.Problems, node.Name+" "+problem)
		}
	}
	for _, shard := range view.Shards {
		if problem := describeShard(unusableNames[shard.ID]); problem != "" {
			status.Problems = append(status.Problems, fmt.Sprintf("shard %d %s", shard.ID, problem))
		}
	}
	status.Groups, status.Problems = listGroupStatuses(view), append(status.Problems, describeReadTier(view, observations)...)
	return status
}

func describeNode(observation Observation) string {
	var problem string
	switch {
	case observation.IsDown:
		problem = "is down"
	case observation.Stopping:
		return "is stopping"
	case observation.DiskFull:
		return "has a full disk and refuses saves"
	case !observation.Ready:
		problem = "is not ready"
	case observation.Detail != "":
		problem = "is degraded"
	}
	if observation.Detail != "" {
		problem += ": " + observation.Detail
	}
	return problem
}

func describeShard(unusableNames []string) string {
	switch len(unusableNames) {
	case 0:
		return ""
	case cluster.ReplicaCount - cluster.Quorum:
		return "tolerates no further failure: it runs without " + unusableNames[0]
	}
	return "accepts no saves: it waits for " + strings.Join(unusableNames, ", ")
}
