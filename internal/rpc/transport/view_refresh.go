package transport

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

const (
	minRefreshInterval = time.Second
	maxRefreshInterval = 30 * time.Second
	refreshTimeout     = 5 * time.Second
	// A refresh asks refreshNodeCount nodes before the configured gateways.
	refreshNodeCount = 3
	probeCount       = 2 * cluster.ReplicaCount
)

func selectRandomNodes(nodes []cluster.NodeID, maxCount int) []cluster.NodeID {
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes[:min(len(nodes), maxCount)]
}

// fetchView keeps the view of the first node that responds, if it is newer. It includes the configured
// gateway URLs, because every node of a client's view may have been replaced.
func (d *Dialer) fetchView(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	known := d.Views.Get()
	nodes := slices.Concat(known.ListNodes(cluster.Indexer), known.ListNodes(cluster.Sequencer), known.ListNodes(cluster.Gateway))
	nodes = append(selectRandomNodes(nodes, len(nodes)), selectRandomNodes(known.ListNodes(cluster.LogServer), probeCount)...)
	firstGateway := min(len(nodes), refreshNodeCount)
	attempt := func(ctx context.Context, index int) (*http.Response, error) {
		switch {
		case index >= firstGateway+len(d.gateways):
			index -= len(d.gateways)
		case index >= firstGateway:
			return d.requestNewerView(ctx, d.gateways[index-firstGateway].String(), ViewPath, known)
		}
		return d.Do(ctx, nodes[index], newNewerViewRequest(ViewPath, known))
	}
	result := hedgeAttempts(ctx, len(nodes)+len(d.gateways), viewHedgeDelay, false, attempt)
	if result.err != nil {
		return result.err
	}
	view, err := decodeNewerView(result.response, known)
	if err == nil {
		d.Views.Update(view)
	}
	return err
}

func (d *Dialer) refreshViews(ctx context.Context, alwaysTunnel bool) {
	for ctx.Err() == nil {
		hasFailed := false
		select {
		case <-ctx.Done():
			return
		case <-d.refreshRequest:
			hasFailed = true
		case <-time.After(maxRefreshInterval/2 + rand.N(maxRefreshInterval)):
		}
		_ = d.fetchView(ctx) // the old view stays usable, and the next round retries
		if isTunnelling := d.tunnelling.Load(); !alwaysTunnel && (isTunnelling || hasFailed) {
			d.tunnelling.Store(!d.canReachNodes(ctx) && (isTunnelling || d.canReachNodesByTunnel(ctx)))
		}
		select {
		case <-ctx.Done():
		case <-time.After(minRefreshInterval):
		}
	}
}

// probeLogServers reports whether probe succeeds for any of a few log servers.
func (d *Dialer) probeLogServers(ctx context.Context, probe func(context.Context, cluster.Node) (*http.Response, error)) bool {
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	view := d.Views.Get()
	nodes := selectRandomNodes(view.ListNodes(cluster.LogServer), probeCount)
	result := hedgeAttempts(ctx, len(nodes), minBackoff, false, func(ctx context.Context, index int) (*http.Response, error) {
		node, _ := view.FindNode(nodes[index])
		return probe(ctx, node)
	})
	if result.response != nil {
		result.response.Body.Close()
	}
	return result.err == nil
}

func (d *Dialer) canReachNodes(ctx context.Context) bool {
	return d.probeLogServers(ctx, func(ctx context.Context, node cluster.Node) (*http.Response, error) {
		connection, err := tcpDialer.DialContext(ctx, "tcp", node.Address)
		if err != nil {
			return nil, err
		}
		return &http.Response{Body: http.NoBody}, connection.Close()
	})
}

func (d *Dialer) canReachNodesByTunnel(ctx context.Context) bool {
	return d.probeLogServers(ctx, func(ctx context.Context, node cluster.Node) (*http.Response, error) {
		request, err := d.newHTTPRequest(ctx, fmt.Sprint(d.getGateway(), tunnelPrefix, node.ID), newViewRequest("/healthz"))
		if err != nil {
			return nil, err
		}
		return d.roundTrip(request)
	})
}
