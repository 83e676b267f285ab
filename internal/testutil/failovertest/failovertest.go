// Package failovertest has the requests and node operations that the tests of failovers and histories share.
package failovertest

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/deploy/clusterfile"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func SendRequest(t *testing.T, method, url, body string) (statusCode int, responseBody string, err error) {
	request, err := http.NewRequestWithContext(testcluster.NewContext(t), method, url, strings.NewReader(body))
	require.NoError(t, err)
	if method == http.MethodPut {
		if err := setHistoryHeader(request); err != nil {
			return 0, "", err
		}
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	return response.StatusCode, string(data), err
}

// setHistoryHeader names the history that the server of request holds now.
func setHistoryHeader(request *http.Request) error {
	probe, err := http.NewRequestWithContext(request.Context(), http.MethodGet, request.URL.Scheme+"://"+request.URL.Host+"/healthz", nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(probe)
	if err != nil {
		return err
	}
	request.Header.Set(transport.HistoryHeader, response.Header.Get(transport.HistoryHeader))
	return response.Body.Close()
}

// WaitForResponse repeats a request until its response has expectedCode and contains expectedText.
func WaitForResponse(t *testing.T, method, url, body string, expectedCode int, expectedText string) (responseBody string) {
	t.Helper()
	testcluster.WaitUntil(t, func() (err error) {
		var statusCode int
		statusCode, responseBody, err = SendRequest(t, method, url, body)
		if err == nil && (statusCode != expectedCode || !strings.Contains(responseBody, expectedText)) {
			err = fmt.Errorf("%s %s returned %d %s, expected %d with %q", method, url, statusCode, responseBody, expectedCode, expectedText)
		}
		return err
	})
	return responseBody
}

// HTTPAgent saves over HTTP, and retries on the same gateway.
type HTTPAgent struct {
	t            *testing.T
	name         string
	Epoch        uint64 `json:"epoch"`
	NextSequence uint64 `json:"next_sequence"`
}

func OpenHTTPAgent(t *testing.T, server, name string) *HTTPAgent {
	t.Helper()
	agent := &HTTPAgent{t: t, name: name}
	body := WaitForResponse(t, http.MethodPost, server+"/v1/agents/"+name+"/open", "", http.StatusOK, "epoch")
	require.NoError(t, json.Unmarshal([]byte(body), agent))
	return agent
}

// SaveAndRead creates a file through server, waits for the outcome, and reads the file at the head.
func (a *HTTPAgent) SaveAndRead(server string) {
	a.t.Helper()
	path := fmt.Sprintf("%s/%d", a.name, a.NextSequence)
	url := fmt.Sprintf("%s/v1/agents/%s/changes/%d", server, a.name, a.NextSequence)
	body := fmt.Sprintf(`{"epoch":%d,"files":[{"op":"put","path":%q,"base_version":0,"content":%[2]q}]}`, a.Epoch, path)
	WaitForResponse(a.t, http.MethodPut, url, body, http.StatusOK, `"applied"`)
	WaitForResponse(a.t, http.MethodGet, server+"/v1/files/"+path, "", http.StatusOK, path)
	a.NextSequence++
}

func WaitForProblem(c *testcluster.Cluster, expected string) {
	c.WaitForStatus(func(status *cluster.Status) error {
		if !slices.ContainsFunc(status.Problems, func(problem string) bool { return strings.Contains(problem, expected) }) {
			return fmt.Errorf("problems are %q, expected %q", status.Problems, expected)
		}
		return nil
	})
}

// ExposureTime is how long nodes of two histories run together, so that they have the chance to exchange data.
const ExposureTime = 4 * time.Second

func CreateFile(t *testing.T, agent *client.Agent, path, content string) {
	t.Helper()
	put := client.Put(path, []byte(content), client.BaseVersion(0))
	_, err := agent.Save(testcluster.NewContext(t), client.Change{Files: []client.Operation{put}})
	require.NoError(t, err)
}

func OpenAgent(t *testing.T, store *client.Client, name string) *client.Agent {
	t.Helper()
	agent, err := store.OpenAgent(testcluster.NewContext(t), name)
	require.NoError(t, err)
	return agent
}

func GetNodes(c *testcluster.Cluster, names ...string) (nodes []*testcluster.Node) {
	for _, name := range names {
		nodes = append(nodes, c.GetNode(name))
	}
	return nodes
}

// BootstrapAgain kills and empties every node except staleNodes, and returns them.
func BootstrapAgain(c *testcluster.Cluster, staleNodes []*testcluster.Node) (sequencers, others []*testcluster.Node) {
	for _, node := range c.Nodes {
		if slices.Contains(staleNodes, node) {
			continue
		}
		node.Kill()
		if node.Wipe(); node.Role != cluster.Sequencer {
			others = append(others, node)
			continue
		}
		c.Run("cluster", "bootstrap", "--cluster", filepath.Join(c.Directory, clusterfile.Name), "--host", node.Name, "--data-dir", c.Directory)
		sequencers = append(sequencers, node)
	}
	return sequencers, others
}

func StartNodes(nodes []*testcluster.Node) {
	for _, node := range nodes {
		node.Start()
	}
}

func ReplaceNodes(c *testcluster.Cluster, nodes ...*testcluster.Node) {
	for _, node := range nodes {
		c.AddNode("new-"+node.Name, node.Role)
		c.WaitUntilHealthy()
		c.RemoveNode(node)
		c.WaitUntilHealthy()
	}
}

func RestartEmpty(c *testcluster.Cluster, names ...string) {
	for _, name := range names {
		c.GetNode(name).Kill()
		c.GetNode(name).Wipe()
	}
	for _, name := range names {
		c.GetNode(name).Start()
	}
	c.WaitUntilHealthy()
}
