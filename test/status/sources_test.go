package status

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/control"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestIsolatedSequencerDoesNotSpeakForTheCluster(t *testing.T) {
	t.Parallel()
	c, ctx := testcluster.Start(t), testcluster.NewContext(t)
	dialer, sequencers := c.Connect(""), c.ListNodes(cluster.Sequencer)
	c.InterposeNetwork().Partition(sequencers[:1], c.Nodes)
	testcluster.WaitUntil(t, func() error {
		status, err := transport.CallNode(ctx, dialer, sequencers[0].GetID(), protocol.GetStatus, &protocol.StatusRequest{})
		if err != nil || status.HasLeader() {
			return fmt.Errorf("the isolated sequencer returned %+v, %w", status, err)
		}
		for range 20 { // a single call may be hedged to another sequencer
			if status, err = control.NewClient(dialer).GetStatus(ctx); err != nil || !status.HasLeader() {
				return fmt.Errorf("GetStatus returned %+v, %w", status, err)
			}
		}
		return nil
	})
}

func TestClientThatReachesNoSequencerAsksItsGateway(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t)
	// The client gets a view in which only the gateway has an address that responds.
	silent, err := net.Listen("tcp", c.Host+":0")
	require.NoError(t, err)
	defer silent.Close()
	view := c.Connect("").Views.Get().Clone()
	for index := range view.Nodes {
		view.Nodes[index].Address = silent.Addr().String()
	}
	routes := http.NewServeMux()
	routes.Handle("/v1/status", httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: c.GetNode("gateway-1").Address}))
	routes.HandleFunc(transport.ViewPath, func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set(transport.VersionHeader, fmt.Sprint(cluster.SupportedVersion))
		_ = json.NewEncoder(writer).Encode(view)
	})
	gateway := httptest.NewServer(routes)
	defer gateway.Close()
	testcluster.WaitUntil(t, func() error {
		result := c.Invoke(testcluster.Invocation{Arguments: []string{"status", "--json", "--server", gateway.URL}})
		if status := new(cluster.Status); json.Unmarshal([]byte(result.Stdout), status) != nil || !status.HasLeader() {
			return fmt.Errorf("status returned %+v, expected a leader", result)
		}
		return nil
	})
}

func TestStatusWithTLSNamesTheVotersWhileTheyLackAMajority(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--tls")
	for _, node := range c.Nodes {
		node.Kill()
	}
	c.GetNode("gateway-1").Start()
	testcluster.WaitUntil(t, func() error {
		const expected = "it waits for a majority of sequencer-1, sequencer-2, sequencer-3"
		if result := c.Invoke(testcluster.Invocation{Arguments: []string{"status"}}); !strings.Contains(result.Stderr, expected) {
			return fmt.Errorf("status returned %+v, expected %q", result, expected)
		}
		return nil
	})
}

func TestStatusNamesWhyANodeRefusesItsDirectory(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t)
	server := c.GetNode("logserver-1")
	server.Kill()
	require.NoError(t, os.WriteFile(filepath.Join(server.DataDirectory, "node.owner-1-other"), nil, 0o600))
	testcluster.WaitUntil(t, func() error {
		c.Invoke(testcluster.Invocation{Arguments: server.Command[1:]}) // as a supervisor repeats it
		status, _ := invokeStatus(c)
		if !regexp.MustCompile(`logserver-1 is down: .* belongs to cluster other`).MatchString(strings.Join(status.Problems, "\n")) {
			return fmt.Errorf("problems are %q", status.Problems)
		}
		return nil
	})
	server.Wipe()
	server.Start()
	c.WaitUntilHealthy()
}

func TestOldClientGetsTheRemedyInsteadOfItsFirstView(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t)
	request, err := http.NewRequestWithContext(testcluster.NewContext(t), http.MethodGet, c.Servers[0]+transport.ViewPath, nil)
	require.NoError(t, err)
	request.Header.Set(transport.VersionHeader, "2")
	response, err := http.DefaultTransport.RoundTrip(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.ErrorContains(t, apierror.ReadResponse(response), "the client is too old")
}
