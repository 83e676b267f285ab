package security

import (
	"bytes"
	"crypto/tls"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// eventRecorder delivers messages, and nil for a disconnect.
type eventRecorder chan protocol.Message

func (r eventRecorder) HandleMessages(_ protocol.Address, messages []protocol.Message) {
	for _, message := range messages {
		r <- message
	}
}

func (r eventRecorder) HandleDisconnect(protocol.Address) { r <- nil }

// exchangeMessage sends a message on a new stream, and returns the response, or nil if the node closed the stream.
func exchangeMessage(t *testing.T, dialer *transport.Dialer, node *testcluster.Node, message protocol.Message) protocol.Message {
	events := make(eventRecorder, 100)
	endpoint := transport.NewEndpoint(dialer, events)
	defer endpoint.Close()
	for deadline := time.Now().Add(testcluster.Timeout); time.Now().Before(deadline); {
		endpoint.Send(protocol.AddressOf(node.GetID()), message)
		select {
		case response := <-events:
			return response
		case <-time.After(time.Second):
		}
	}
	require.FailNow(t, "the stream stayed open without a response", "%T to %s", message, node.Name)
	return nil
}

func openSegment(t *testing.T, c *testcluster.Cluster, dialer *transport.Dialer, agent string) (grant protocol.Grant) {
	for deadline := time.Now().Add(testcluster.Timeout); grant == nil; {
		require.True(t, time.Now().Before(deadline), "no segment was granted")
		leader := c.WaitForLeader()
		exchangeMessage(t, dialer, leader, &protocol.AcquireLog{Agent: agent, Writer: 1})
		if state, ok := exchangeMessage(t, dialer, leader, &protocol.OpenSegment{Agent: agent, Writer: 1}).(*protocol.LogState); ok {
			grant = state.Grant
		}
	}
	return grant
}

func newAppend(t *testing.T, grant protocol.Grant) *protocol.Append {
	segment, err := grant.Decode()
	require.NoError(t, err)
	record := protocol.Record{
		Sequence: 1, Header: codec.Append(nil, &change.Header{Operations: []change.Operation{{Kind: change.Delete, Path: "a"}}}),
	}
	record.Checksum = record.ComputeChecksum()
	return &protocol.Append{Segment: segment.ID, Grant: grant, Record: record}
}

func TestDirectAppendNeedsTheAgentsTokenAndAGenuineGrant(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--tls")
	owner := c.Connect(createToken(t, c, "--role", "writer", "--agent", "owner").Token)
	other := c.Connect(createToken(t, c, "--role", "writer", "--agent", "other").Token)
	reader := c.Connect(createToken(t, c, "--role", "reader").Token)
	grant, logServer := openSegment(t, c, owner, "owner"), c.GetNode("logserver-1")

	require.Nil(t, exchangeMessage(t, reader, logServer, newAppend(t, grant)))
	require.Nil(t, exchangeMessage(t, other, logServer, newAppend(t, grant)))
	renamed := bytes.Replace(grant, []byte("owner"), []byte("other"), 1)
	require.IsType(t, &protocol.RefuseAppend{}, exchangeMessage(t, other, logServer, newAppend(t, renamed)))
	ownGrantForOwnersSegment := newAppend(t, openSegment(t, c, other, "other"))
	ownGrantForOwnersSegment.Segment = newAppend(t, grant).Segment
	require.IsType(t, &protocol.RefuseAppend{}, exchangeMessage(t, other, logServer, ownGrantForOwnersSegment))
	require.IsType(t, &protocol.Acknowledge{}, exchangeMessage(t, owner, logServer, newAppend(t, grant)))

	leader := c.WaitForLeader()
	for _, message := range []protocol.Message{
		&protocol.AcquireLog{Agent: "owner"}, &protocol.OpenSegment{Agent: "owner"},
		&protocol.ReleaseSegment{Agent: "owner"}, &protocol.ProbeRoll{Agent: "owner"},
		&protocol.AnnounceDurable{Agent: "owner"},
	} {
		require.Nil(t, exchangeMessage(t, other, leader, message), "%T", message)
		require.Nil(t, exchangeMessage(t, reader, leader, message), "%T", message)
	}
}

func TestNoTokenMaySendTheMessagesOfNodes(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--tls", "--resolvers", "1")
	admin := c.Connect(c.Token)
	clientTags := []int{1, 4, 10, 11, 12, 14, 17, 40, 42, 44, 110, 111, 112, 114, 116, 200, 202}
	for _, role := range cluster.Roles {
		for tag := range 256 {
			if message := protocol.NewMessage(byte(tag)); message != nil && !slices.Contains(clientTags, tag) {
				require.Nil(t, exchangeMessage(t, admin, c.ListNodes(role)[0], message), "%T", message)
			}
		}
	}
	c.WaitUntilHealthy()
}

func TestANodeOfAnotherClusterIsRefused(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--tls")
	directory := t.TempDir()
	authority, err := auth.CreateAuthority(directory, "other")
	require.NoError(t, err)
	require.NoError(t, authority.IssueCredentials(directory, "127.0.0.1"))
	credentials, err := auth.LoadCredentials(directory)
	require.NoError(t, err)
	config := credentials.NewNodeTLS()
	config.RootCAs, err = auth.LoadRoots(c.CAFile)
	require.NoError(t, err)
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &config.Certificates[0], nil }
	foreign := transport.NewDialer(c.Connect(c.Token).Views, 1, config)
	defer foreign.Close()
	for _, node := range c.Nodes {
		response, err := foreign.Do(t.Context(), node.GetID(), transport.Request{Method: http.MethodGet, Path: "/healthz"})
		if err == nil {
			response.Body.Close()
		}
		require.Error(t, err, node.Name)
	}
}

func TestLoopbackClusterRefusesForgedAndMisdirectedRequests(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t)
	for _, node := range c.Nodes {
		for header, expectedCode := range map[[2]string]int{
			{"Origin", "http://" + node.Address}: http.StatusOK,
			{"Origin", "http://site.example"}:    http.StatusForbidden,
			{"Origin", "null"}:                   http.StatusForbidden,
			{"Host", "site.example"}:             http.StatusForbidden,
			{transport.ClusterHeader, "another"}: http.StatusServiceUnavailable,
			{transport.TargetHeader, "999"}:      http.StatusServiceUnavailable,
		} {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+node.Address+transport.ViewPath, nil)
			require.NoError(t, err)
			request.Header.Set(header[0], header[1])
			request.Host = request.Header.Get("Host")
			response, err := http.DefaultClient.Do(request)
			require.NoError(t, err)
			response.Body.Close()
			require.Equal(t, expectedCode, response.StatusCode, "%s with %v", node.Name, header)
		}
	}
}

func TestClientWorksThroughTheGatewaysTunnel(t *testing.T) {
	c := testcluster.Start(t, "--tls")
	t.Setenv("CUTLOG_TUNNEL", "1")
	ctx, tunnelled := testcluster.NewContext(t), c.Dial()
	agent, err := tunnelled.OpenAgent(ctx, "a")
	require.NoError(t, err)
	_, err = agent.Save(ctx, client.Change{Files: []client.Operation{client.Put("a", []byte("text"), client.BaseVersion(0))}})
	require.NoError(t, err)
	result := c.Invoke(testcluster.Invocation{Arguments: []string{"cat", "a"}, Environment: []string{"CUTLOG_TUNNEL=1"}})
	require.Equal(t, testcluster.Result{Stdout: "text"}, result)
}

func TestARelayEnforcesTheTokensRights(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--tls")
	owner := c.Connect(createToken(t, c, "--role", "writer", "--agent", "owner").Token)
	other := c.Connect(createToken(t, c, "--role", "writer", "--agent", "other").Token)
	relay, leader := c.GetNode("indexer-1"), c.WaitForLeader().GetID()
	for _, request := range []protocol.Message{
		&protocol.AcquireLog{Agent: "owner"}, &protocol.OpenSegment{Agent: "owner"},
		&protocol.ReleaseSegment{Agent: "owner"}, &protocol.ProbeRoll{Agent: "owner"},
	} {
		relayed := &protocol.RelayRequest{Sequencer: leader, Request: request}
		require.Nil(t, exchangeMessage(t, other, relay, relayed), "%T", request)
		require.IsType(t, &protocol.RelayResponse{}, exchangeMessage(t, owner, relay, relayed), "%T", request)
	}
	for _, request := range []protocol.Message{
		&protocol.AcquireLog{Agent: "owner", Gateway: 1}, &protocol.RequestCut{}, &protocol.WatchOutcomes{}, &protocol.RelayRequest{},
		&protocol.ProbeRoll{Agent: "owner", Avoid: make([]cluster.NodeID, 8192)},
	} {
		require.Nil(t, exchangeMessage(t, owner, relay, &protocol.RelayRequest{Sequencer: leader, Request: request}), "%T", request)
	}
}
