// Package failover tests real processes under partitions between roles, and while their members are replaced.
package failover

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func sendRequest(t *testing.T, method, url, body string) (statusCode int, responseBody string, err error) {
	request, err := http.NewRequestWithContext(testcluster.NewContext(t), method, url, strings.NewReader(body))
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	return response.StatusCode, string(data), err
}

// waitForResponse repeats a request until its response has expectedCode and contains expectedText.
func waitForResponse(t *testing.T, method, url, body string, expectedCode int, expectedText string) (responseBody string) {
	t.Helper()
	testcluster.WaitUntil(t, func() (err error) {
		var statusCode int
		statusCode, responseBody, err = sendRequest(t, method, url, body)
		if err == nil && (statusCode != expectedCode || !strings.Contains(responseBody, expectedText)) {
			err = fmt.Errorf("%s %s returned %d %s, expected %d with %q", method, url, statusCode, responseBody, expectedCode, expectedText)
		}
		return err
	})
	return responseBody
}

// httpAgent saves over HTTP, and retries on the same gateway.
type httpAgent struct {
	t            *testing.T
	name         string
	Epoch        uint64 `json:"epoch"`
	NextSequence uint64 `json:"next_sequence"`
}

func openHTTPAgent(t *testing.T, server, name string) *httpAgent {
	t.Helper()
	agent := &httpAgent{t: t, name: name}
	body := waitForResponse(t, http.MethodPost, server+"/v1/agents/"+name+"/open", "", http.StatusOK, "epoch")
	require.NoError(t, json.Unmarshal([]byte(body), agent))
	return agent
}

// saveAndRead creates a file through server, waits for the outcome, and reads the file at the head.
func (a *httpAgent) saveAndRead(server string) {
	a.t.Helper()
	path := fmt.Sprintf("%s/%d", a.name, a.NextSequence)
	url := fmt.Sprintf("%s/v1/agents/%s/changes/%d", server, a.name, a.NextSequence)
	body := fmt.Sprintf(`{"epoch":%d,"files":[{"op":"put","path":%q,"base_version":0,"content":%[2]q}]}`, a.Epoch, path)
	waitForResponse(a.t, http.MethodPut, url, body, http.StatusOK, `"applied"`)
	waitForResponse(a.t, http.MethodGet, server+"/v1/files/"+path, "", http.StatusOK, path)
	a.NextSequence++
}

func waitForProblem(c *testcluster.Cluster, expected string) {
	c.WaitForStatus(func(status *cluster.Status) error {
		if !slices.ContainsFunc(status.Problems, func(problem string) bool { return strings.Contains(problem, expected) }) {
			return fmt.Errorf("problems are %q, expected %q", status.Problems, expected)
		}
		return nil
	})
}
