package transport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

const probeCount = 2 * cluster.ReplicaCount

func selectRandomNodes(nodes []cluster.NodeID, maxCount int) []cluster.NodeID {
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes[:min(len(nodes), maxCount)]
}

// listViewSources returns the nodes that the client is connected to, and the indexers, which it usually needs anyway.
func (d *Dialer) listViewSources(view *cluster.View) []cluster.NodeID {
	nodes := view.ListNodes(cluster.Indexer)
	for key, peer := range d.getEndpoint().listLinks() {
		if node, _ := view.FindNode(key.address.GetNode()); !node.Removed && peer.getState().isConnected {
			nodes = append(nodes, node.ID)
		}
	}
	return nodes
}

func listFallbackViewSources(view *cluster.View) []cluster.NodeID {
	logServers := selectRandomNodes(view.ListNodes(cluster.LogServer), probeCount)
	return slices.Concat(view.ListNodes(cluster.Sequencer), view.ListNodes(cluster.Gateway), logServers)
}

// listUnreachableNodes returns the ID and the address of each member whose last connection failed.
func (d *Dialer) listUnreachableNodes() (nodes []cluster.Node) {
	view := d.Views.Get()
	for key, peer := range d.getEndpoint().listLinks() {
		if node, found := view.FindNode(key.address.GetNode()); found && !node.Removed && peer.getState().isDown {
			nodes = append(nodes, cluster.Node{ID: node.ID, Address: node.Address})
		}
	}
	return nodes
}

// fetchViewFromNodes also reports whether the node that responded is cut off from the sequencers.
func (d *Dialer) fetchViewFromNodes(ctx context.Context, listNodes func(*cluster.View) []cluster.NodeID) (isIsolated bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, nodeViewTimeout)
	defer cancel()
	request := protocol.NewViewRequest(d.Views.Get())
	request.UnreachableNodes = d.listUnreachableNodes()
	newer, source, err := Call(ctx, d, Target{ListNodes: listNodes}, protocol.GetView, request)
	if err != nil {
		return false, err
	}
	if d.clearTemporaryDenial(); newer.View != nil {
		d.Views.Offer(source, newer.View)
		if !newer.IsIsolated { // it may have missed a move, and would undo the gateway's correction at each refresh
			d.Views.UpdateAddresses(newer.View, request.UnreachableNodes)
		}
	}
	return newer.IsIsolated, nil
}

var errGatewayReplaced = errors.New("the gateway of the tunnel does not respond")

// raceGateways returns the view of the first gateway that responds, starting at index first, and that gateway's offset from first.
func (d *Dialer) raceGateways(ctx context.Context, first int) (*cluster.View, int, error) {
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	known := d.Views.Get()
	fetch := func(ctx context.Context, offset int) (*cluster.View, error) {
		return decodeView(d.requestView(ctx, d.gateways[(first+offset)%len(d.gateways)].String(), newViewRequest(ViewPath), known))
	}
	return raceAddresses(ctx, len(d.gateways), gatewaySwitchDelay, gatewaySwitchDelay, fetch)
}

// fetchViewFromGateways also moves the tunnels to the gateway that responds, because a paused one keeps its connections open.
func (d *Dialer) fetchViewFromGateways(ctx context.Context) error {
	first := int(d.gatewayIndex.Load())
	view, offset, err := d.raceGateways(ctx, first)
	if err != nil {
		return err
	}
	d.clearTemporaryDenial()
	d.Views.Update(view)
	d.Views.UpdateAddresses(view, d.listUnreachableNodes())
	d.gatewayIndex.Store(uint32(first + offset))
	// One race does not show that a gateway is silent, and an upload would restart at byte 0, so monitorTunnel decides for it.
	d.getEndpoint().disconnectTunnels(func(host string, carriesUploads bool) bool { return host != d.getGateway().Host && !carriesUploads })
	return nil
}

func (e *Endpoint) disconnectTunnels(shouldDisconnect func(host string, carriesUploads bool) bool) {
	for key, peer := range e.listLinks() {
		peer.updateState(func() {
			if peer.tunnelHost != "" && shouldDisconnect(peer.tunnelHost, key.bulk && peer.carriesMessages.Load()) {
				peer.disconnect(errGatewayReplaced)
			}
		})
	}
}

// hasReceivedWithin tells a cluster that is slow from one that is gone. More connections would only slow it further.
func (d *Dialer) hasReceivedWithin(period time.Duration) bool {
	for _, peer := range d.getEndpoint().listLinks() {
		if state := peer.getState(); state.tunnelHost == "" && time.Since(state.receivedAt) < period {
			return true
		}
	}
	return false
}

// fetchView includes the configured gateway URLs, because every node of a client's view may have
// been replaced. After a failure the old view stays usable, and the next refresh tries again.
func (d *Dialer) fetchView(ctx context.Context) {
	switch isIsolated, err := d.fetchViewFromNodes(ctx, d.listViewSources); {
	case err != nil && !d.hasReceivedWithin(nodeViewTimeout):
		var fetch sync.WaitGroup
		fetch.Go(func() { _, err = d.fetchViewFromNodes(ctx, listFallbackViewSources) })
		gatewayErr := d.fetchViewFromGateways(ctx)
		if fetch.Wait(); err != nil && errors.Is(gatewayErr, apierror.HistoryMismatch) {
			d.denial.CompareAndSwap(nil, apierror.From(gatewayErr))
		}
	// Every node is isolated while the sequencers are down or overloaded, so this asks none of them, and is rate-limited.
	case (isIsolated || d.Views.Get().HistoryID == "") && time.Since(d.gatewayFetchTime) >= refreshTimeout:
		if d.gatewayFetchTime = time.Now(); !d.tunnelling.Load() {
			d.gatewayIndex.Add(1) // the last gateway may be isolated too
		}
		_ = d.fetchViewFromGateways(ctx)
	}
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
		d.fetchView(ctx)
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
func (d *Dialer) probeLogServers(ctx context.Context, probe func(context.Context, cluster.Node) (io.Closer, error)) bool {
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	view := d.Views.Get()
	nodes := selectRandomNodes(view.ListNodes(cluster.LogServer), probeCount)
	delay := max(probeRaceDelay, d.connectDuration)
	_, _, err := raceAddresses(ctx, len(nodes), delay, delay, func(ctx context.Context, index int) (struct{}, error) {
		node, _ := view.FindNode(nodes[index])
		opened, err := probe(ctx, node)
		if err == nil {
			opened.Close()
		}
		return struct{}{}, err
	})
	return err == nil
}

// hasRecentDirectContact spares a busy client the connection of a probe.
func (d *Dialer) hasRecentDirectContact() bool {
	for key, peer := range d.getEndpoint().listLinks() {
		node, _ := d.Views.Get().FindNode(key.address.GetNode())
		state := peer.getState()
		if node.Role == cluster.LogServer && state.isConnected && state.tunnelHost == "" && time.Since(state.receivedAt) < refreshTimeout {
			return true
		}
	}
	return false
}

func (d *Dialer) canReachNodes(ctx context.Context) bool {
	return d.hasRecentDirectContact() || d.probeLogServers(ctx, func(ctx context.Context, node cluster.Node) (io.Closer, error) {
		return tcpDialer.DialContext(ctx, "tcp", node.Address)
	})
}

func (d *Dialer) canReachNodesByTunnel(ctx context.Context) bool {
	return d.probeLogServers(ctx, func(ctx context.Context, node cluster.Node) (io.Closer, error) {
		request, err := d.newHTTPRequest(ctx, fmt.Sprint(d.getGateway(), tunnelPrefix, node.ID), newViewRequest("/healthz"))
		if err != nil {
			return nil, err
		}
		response, err := d.roundTrip(request)
		if err != nil {
			return nil, err
		}
		return response.Body, nil
	})
}
