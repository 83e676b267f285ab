package failover

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/testutil/failovertest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func waitForRelay(t *testing.T, server string, expectedReadiness int) {
	failovertest.WaitForResponse(t, http.MethodGet, server+"/readyz", "", expectedReadiness, "it relays its requests")
}

// openStream returns the body of a response that has begun with status 200.
func openStream(t *testing.T, url string) (body io.Reader) {
	request, err := http.NewRequestWithContext(testcluster.NewContext(t), http.MethodGet, url, nil)
	require.NoError(t, err)
	testcluster.WaitUntil(t, func() error {
		response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
		if err != nil {
			return err
		}
		t.Cleanup(func() { response.Body.Close() })
		if body = response.Body; response.StatusCode != http.StatusOK {
			return fmt.Errorf("GET %s returned %d, expected 200", url, response.StatusCode)
		}
		return nil
	})
	return body
}

func TestRelayedSavesAreAcknowledgedWithoutSequencers(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--gateways", "2", "--sequencers", "1")
	network := c.InterposeNetwork()
	agent := failovertest.OpenHTTPAgent(t, c.Servers[0], "a")
	agent.SaveAndRead(c.Servers[0])
	c.GetNode("sequencer-1").Kill()
	failovertest.WaitForResponse(t, http.MethodGet, c.Servers[1]+"/readyz", "", http.StatusOK, "the sequencer leader")
	network.Partition(c.ListNodes(cluster.Gateway)[:1], c.ListNodes(cluster.Indexer))
	waitForRelay(t, c.Servers[0], http.StatusOK)
	for sequence := 2; sequence < 10; sequence++ {
		url := fmt.Sprintf("%s/v1/agents/a/changes/%d?wait=durable", c.Servers[0], sequence)
		body := fmt.Sprintf(`{"epoch":%d,"files":[{"op":"put","path":"%d","base_version":0,"content":""}]}`, agent.Epoch, sequence)
		failovertest.WaitForResponse(t, http.MethodPut, url, body, http.StatusOK, `"durable"`)
	}
}

func TestEachRequestIsServedByAGatewayThatReachesItsRole(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--gateways", "2", "--sequencers", "1")
	network, gateways := c.InterposeNetwork(), c.ListNodes(cluster.Gateway)
	failovertest.OpenHTTPAgent(t, c.Servers[0], "a").SaveAndRead(c.Servers[0])
	network.Partition(gateways[:1], c.ListNodes(cluster.LogServer))
	network.Partition(gateways[1:], c.ListNodes(cluster.Indexer))
	waitForRelay(t, c.Servers[0], http.StatusServiceUnavailable)
	for _, server := range c.Servers {
		failovertest.WaitForResponse(t, http.MethodGet, server+"/v1/files/a/1", "", http.StatusOK, "a/1")
	}
}

func TestGatewayThatMissesOneGroupRelaysItsReads(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--gateways", "2", "--sequencers", "1", "--indexers", "4")
	network := c.InterposeNetwork()
	failovertest.OpenHTTPAgent(t, c.Servers[0], "a").SaveAndRead(c.Servers[0])
	members := c.Connect(c.Token).Views.Get().Groups[1].Members
	network.Partition(c.ListNodes(cluster.Gateway)[:1],
		slices.DeleteFunc(c.ListNodes(cluster.Indexer), func(node *testcluster.Node) bool { return !slices.Contains(members, node.GetID()) }))
	failovertest.WaitForResponse(t, http.MethodGet, c.Servers[0]+"/v1/tree", "", http.StatusOK, `{"end":true}`)
}

func TestRelayedDownloadSurvivesAPauseOfItsClient(t *testing.T) {
	t.Parallel()
	c, ctx := testcluster.Start(t, "--gateways", "2", "--sequencers", "1"), testcluster.NewContext(t)
	network, content := c.InterposeNetwork(), make([]byte, 12<<20)
	_, err := failovertest.OpenAgent(t, c.Dial(), "a").Save(ctx,
		client.Change{Files: []client.Operation{client.Put("large", content, client.Base{})}})
	require.NoError(t, err)
	network.Partition(c.ListNodes(cluster.Gateway)[:1], c.ListNodes(cluster.Indexer))
	// A target that is starved for seconds also ends the download.
	testcluster.WaitUntil(t, func() error {
		body := openStream(t, c.Servers[0]+"/v1/files/large")
		time.Sleep(8 * time.Second) // twice the timeout of a connection between nodes
		_, err := io.CopyN(io.Discard, body, int64(len(content)))
		return err
	})
}

func TestRelayedFollowEndsWhenItsFormerTargetIsPaused(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--gateways", "2", "--sequencers", "1")
	network, ctx := c.InterposeNetwork(), testcluster.NewContext(t)
	network.Partition(c.ListNodes(cluster.Gateway)[:1], c.ListNodes(cluster.Sequencer))
	waitForRelay(t, c.Servers[0], http.StatusOK)
	body := openStream(t, c.Servers[0]+"/v1/history?follow=true")
	network.Heal()
	c.WaitUntilHealthy()
	c.GetNode("gateway-2").Pause()
	failovertest.OpenHTTPAgent(t, c.Servers[0], "a").SaveAndRead(c.Servers[0])
	for lines := bufio.NewScanner(body); lines.Scan() && strings.Contains(lines.Text(), "progress"); {
		continue
	}
	require.NoError(t, ctx.Err(), "the follow neither delivered the change nor ended")
}

func TestFollowOnAnIsolatedHostFails(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--gateways", "2", "--sequencers", "1")
	network := c.InterposeNetwork()
	isolated := []*testcluster.Node{c.GetNode("gateway-1"), c.GetNode("indexer-1")}
	others := slices.DeleteFunc(slices.Clone(c.Nodes), func(node *testcluster.Node) bool { return slices.Contains(isolated, node) })
	network.Partition(isolated, others)
	failovertest.WaitForResponse(t, http.MethodGet, c.Servers[0]+"/v1/history?follow=true&timeout=0s", "", http.StatusOK, `"unavailable"`)
}

func TestFollowFailsIfTheOnlyReachableResolverIsBehindTheLeader(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--gateways", "2", "--sequencers", "1")
	network := c.InterposeNetwork()
	pair := []*testcluster.Node{c.GetNode("gateway-1"), c.GetNode("indexer-1")}
	others := slices.DeleteFunc(slices.Clone(c.Nodes), func(node *testcluster.Node) bool { return slices.Contains(pair, node) })
	network.Partition(pair[1:], others)
	network.Partition(pair[:1], []*testcluster.Node{c.GetNode("indexer-2"), c.GetNode("gateway-2")})
	c.Run("put", "file", "--force", "--wait", "durable", "--server", c.Servers[1])
	failovertest.WaitForResponse(t, http.MethodGet, c.Servers[0]+"/v1/history?follow=true&timeout=0s", "", http.StatusOK, `"unavailable"`)
}

func TestStarvedGatewayReportsADegradedLoad(t *testing.T) {
	t.Parallel()
	c, ctx := testcluster.Start(t, "--sequencers", "1"), testcluster.NewContext(t)
	gateway, dialer := c.GetNode("gateway-1"), c.Connect(c.Token)
	openStream(t, c.Servers[0]+"/v1/history?follow=true&timeout=1h")
	testcluster.WaitUntil(t, func() error {
		for range 5 {
			gateway.Pause()
			time.Sleep(300 * time.Millisecond)
			gateway.Resume()
			time.Sleep(20 * time.Millisecond)
		}
		load, err := transport.CallNode(ctx, dialer, gateway.GetID(), protocol.GetFollowLoad, &protocol.Empty{})
		if err == nil && *load < protocol.DegradedLoad {
			err = fmt.Errorf("load is %d, expected at least %d", *load, protocol.DegradedLoad)
		}
		return err
	})
}
