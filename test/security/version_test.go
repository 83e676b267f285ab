package security

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// olderVersionValues are the version headers of earlier releases. Version 1 sent none.
var olderVersionValues = [][]string{nil, {"2"}, {"3"}}

func TestOlderPeersAreRefusedWithTheRemedy(t *testing.T) {
	t.Parallel()
	c, ctx := testcluster.Start(t), testcluster.NewContext(t)
	view := c.Connect("").Views.Get()
	sendRequest := func(node cluster.Node, path string, header http.Header) error {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+node.Address+path, nil)
		require.NoError(t, err)
		request.Header = header
		response, err := http.DefaultTransport.RoundTrip(request)
		require.NoError(t, err)
		defer response.Body.Close()
		if response.StatusCode <= http.StatusOK {
			return nil
		}
		return apierror.ReadResponse(response)
	}
	for _, node := range view.Nodes {
		require.NoError(t, sendRequest(node, transport.ViewPath, http.Header{}), "a plain HTTP program")
		for _, version := range olderVersionValues {
			header := http.Header{"Cutlog-Cluster": {view.ClusterID}, "Connection": {"Upgrade"}, "Upgrade": {"cutlog/1"}, "Cutlog-Version": version}
			for _, path := range []string{transport.StreamPath, transport.ViewPath, "/internal/head"} {
				err := sendRequest(node, path, header)
				require.ErrorIs(t, err, apierror.Unauthenticated, "%s of %s", path, node.Name)
				require.ErrorContains(t, err, "rebuild the Go program")
			}
			header.Set("Cutlog-Source", "1")
			require.ErrorContains(t, sendRequest(node, transport.StreamPath, header), "restart the node")
		}
	}
	require.Regexp(t, `(?s)\(version 6\)\n.*\ncluster version: 6\n`, c.Run("status"))
}

func TestClientRefusesAnOlderClusterWithTheRemedy(t *testing.T) {
	t.Parallel()
	for _, version := range olderVersionValues {
		gateway := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header()["Cutlog-Version"] = version
			_, _ = writer.Write([]byte(`{"cluster_id":"old","version":1,"nodes":[],"shards":[]}`))
		}))
		t.Cleanup(gateway.Close)
		_, err := client.Dial(testcluster.NewContext(t), client.Config{Servers: []string{gateway.URL}})
		require.ErrorContains(t, err, "install this release on every host")
	}
}
