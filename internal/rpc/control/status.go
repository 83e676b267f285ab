package control

import (
	"cmp"
	"context"
	"encoding/json"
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
	// statusTimeout is the wait for one source of the status: a sequencer, or a node's /readyz.
	statusTimeout       = time.Second
	maxConcurrentProbes = 256
)

// GetStatus returns the cluster's status. If no sequencer responds, it asks the gateway and every node.
func (c *Client) GetStatus(ctx context.Context) (*cluster.Status, error) {
	sequencerContext, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	status, err := callLeader(sequencerContext, c, protocol.GetStatus, &protocol.StatusRequest{})
	switch {
	case err == nil && status.HasLeader():
		return status, nil
	case err == nil:
		return cmp.Or(c.findLeaderStatus(sequencerContext), status), nil
	case ctx.Err() != nil || !transport.IsRetryable(err):
		return nil, err
	}
	probed := make(chan *cluster.Status, 1)
	go func() { probed <- c.probeStatus(ctx) }()
	if status, err = c.fetchGatewayStatus(ctx); err == nil && status.HasLeader() {
		return status, nil
	}
	return <-probed, nil
}

// findLeaderStatus asks every voter, because one without a leader may only be cut off. It returns nil if none knows a leader.
func (c *Client) findLeaderStatus(ctx context.Context) *cluster.Status {
	voters := c.dialer.Views.Get().ListVoters()
	statuses := make(chan *cluster.Status, len(voters))
	for _, voter := range voters {
		go func() {
			status, _ := transport.CallNode(ctx, c.dialer, voter, protocol.GetStatus, &protocol.StatusRequest{})
			statuses <- status
		}()
	}
	for range voters {
		if status := <-statuses; status != nil && status.HasLeader() {
			return status
		}
	}
	return nil
}

// fetchGatewayStatus serves a client whose own network blocks the sequencers.
func (c *Client) fetchGatewayStatus(ctx context.Context) (*cluster.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	response, err := c.dialer.SendToGateway(ctx, transport.Request{Method: http.MethodGet, Path: "/v1/status"})
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	status := new(cluster.Status)
	err = json.NewDecoder(response.Body).Decode(status)
	c.dialer.ObservePosition(status.Position)
	return status, err
}

func (c *Client) probeStatus(ctx context.Context) *cluster.Status {
	view := c.dialer.Views.Get()
	observations := make([]cluster.Observation, len(view.Nodes))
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
	status := cluster.BuildStatus(view, 0, func(index int) cluster.Observation { return observations[index] })
	status.Problems = slices.Insert(status.Problems, 0, "no sequencer answers: "+cluster.NoLeaderEffect)
	return status
}

func (c *Client) probeNode(ctx context.Context, id cluster.NodeID) (observation cluster.Observation) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	response, err := c.dialer.Do(ctx, id, transport.Request{Method: http.MethodGet, Path: "/readyz"})
	if err == nil {
		defer response.Body.Close()
		err = json.NewDecoder(response.Body).Decode(&observation.Health)
	}
	if err == nil {
		c.dialer.ObservePosition(observation.Position)
		return observation
	}
	if detail, isUp := strings.CutPrefix(apierror.From(err).Message, "not ready"); isUp {
		return cluster.Observation{Health: cluster.Health{Detail: strings.TrimPrefix(detail, ": ")}}
	}
	return cluster.Observation{Health: cluster.Health{Detail: "it does not respond on its port"}, IsDown: true}
}
