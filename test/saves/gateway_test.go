package saves

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func newRandomBytes(seed uint64, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(data) // never fails
	return data
}

// gateway is a plain HTTP client of one gateway.
type gateway struct {
	t   *testing.T
	url string
}

// response has the fields of every response.
type response struct {
	statusCode   int
	Epoch        uint64
	NextSequence uint64 `json:"next_sequence"`
	Status       string
	Position     uint64
	Error        apierror.Error
}

func (g gateway) sendRequest(method, path, body string) (result response) {
	g.t.Helper()
	request, err := http.NewRequestWithContext(testcluster.NewContext(g.t), method, g.url+"/v1/agents/"+path, strings.NewReader(body))
	require.NoError(g.t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(g.t, err)
	defer response.Body.Close()
	require.NoError(g.t, json.NewDecoder(response.Body).Decode(&result))
	result.statusCode = response.StatusCode
	return result
}

func (g gateway) openAgent(name string) response {
	g.t.Helper()
	result := g.sendRequest(http.MethodPost, name+"/open?timeout=2m", "")
	require.Equal(g.t, http.StatusOK, result.statusCode, result.Error)
	return result
}

func newCreationBody(epoch uint64, path string) string {
	return fmt.Sprintf(`{"epoch":%d,"files":[{"op":"put","path":%q,"base_version":0,"content":"x"}]}`, epoch, path)
}

func (g gateway) saveFile(agent string, epoch, sequence uint64, path, query string) response {
	g.t.Helper()
	return g.sendRequest(http.MethodPut, fmt.Sprintf("%s/changes/%d%s", agent, sequence, query), newCreationBody(epoch, path))
}

func (g gateway) createFile(agent string, epoch, sequence uint64) response {
	g.t.Helper()
	result := g.saveFile(agent, epoch, sequence, fmt.Sprintf("%s/%d", agent, sequence), "?timeout=2m")
	require.Equal(g.t, "applied", result.Status, result.Error)
	return result
}

func (g gateway) getReceipt(agent string, sequence uint64) response {
	g.t.Helper()
	return g.sendRequest(http.MethodGet, fmt.Sprintf("%s/changes/%d?wait=outcome&timeout=2m", agent, sequence), "")
}

func requireRefusal(t *testing.T, expected apierror.Code, result response) {
	t.Helper()
	require.Equal(t, expected, result.Error.Code, "%+v", result)
	require.Equal(t, expected.HTTPStatus(), result.statusCode)
}

func TestGatewayRetriesAndFencing(t *testing.T) {
	testcluster.MarkAsSmokeTest(t)
	t.Parallel()
	c := testcluster.Start(t, "--gateways", "2")
	gateways := []gateway{{t, c.Servers[0]}, {t, c.Servers[1]}}
	oldEpoch := gateways[0].openAgent("a").Epoch
	original := gateways[0].createFile("a", oldEpoch, 1)
	gateways[1].createFile("a", oldEpoch, 2)

	// The first gateway does not know that its writer is fenced.
	reopened := gateways[1].openAgent("a")
	require.EqualValues(t, 3, reopened.NextSequence)
	requireRefusal(t, apierror.Fenced, gateways[0].saveFile("a", oldEpoch, 9, "stale", ""))
	for _, g := range gateways {
		for _, epoch := range []uint64{oldEpoch, reopened.Epoch, reopened.Epoch + 1} {
			require.Equal(t, original, g.createFile("a", epoch, 1))
			requireRefusal(t, apierror.SequenceReused, g.saveFile("a", epoch, 1, "other", ""))
		}
		requireRefusal(t, apierror.Fenced, g.saveFile("a", oldEpoch, 3, "stale", ""))
		requireRefusal(t, apierror.Fenced, g.saveFile("a", reopened.Epoch+1, 3, "stale", ""))
		requireRefusal(t, apierror.Fenced, g.saveFile("unopened", 1, 1, "stale", ""))
		gap := g.saveFile("a", reopened.Epoch, 5, "gap", "")
		requireRefusal(t, apierror.SequenceGap, gap)
		require.EqualValues(t, 3, gap.Error.NextSequence)
		require.Equal(t, original, g.getReceipt("a", 1))
		requireRefusal(t, apierror.NotFound, g.getReceipt("a", 3))
		requireRefusal(t, apierror.NotFound, g.getReceipt("unopened", 1))
	}
	gateways[0].createFile("a", reopened.Epoch, 3)
}

func TestEpochSurvivesGatewayFailover(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--gateways", "2")
	first, second := gateway{t, c.Servers[0]}, gateway{t, c.Servers[1]}
	firstNode, secondNode := c.GetNode("gateway-1"), c.GetNode("gateway-2")
	epoch := first.openAgent("a").Epoch
	original := first.createFile("a", epoch, 1)

	firstNode.Pause()
	require.Equal(t, original, second.createFile("a", epoch, 1))
	taken := second.createFile("a", epoch, 2)
	second.createFile("a", epoch, 3)

	// The resumed gateway expects sequence 2. It must report no gap, and write nothing there.
	firstNode.Resume()
	first.createFile("a", epoch, 4)
	require.Equal(t, taken, first.createFile("a", epoch, 2))

	secondNode.Kill()
	first.createFile("a", epoch, 5)
	secondNode.Start()
	firstNode.Kill()
	firstNode.Start()
	c.WaitUntilHealthy()
	http.DefaultClient.CloseIdleConnections()
	second.createFile("a", epoch, 6)

	// The first gateway's stale writer sends its record before it learns of the takeover.
	first.createFile("b", first.openAgent("b").Epoch, 1)
	firstNode.Pause()
	taken = second.createFile("b", 1, 2)
	firstNode.Resume()
	require.Equal(t, taken, first.createFile("b", 1, 2))

	secondNode.Stop()
	first.createFile("a", epoch, 7)
	reopened := first.openAgent("a")
	require.Equal(t, epoch+1, reopened.Epoch)
	require.EqualValues(t, 8, reopened.NextSequence)
}

func TestGatewayRefusesBadInput(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t)
	g := gateway{t, c.Servers[0]}
	epoch := g.openAgent("a").Epoch
	valid := newCreationBody(epoch, "file")
	for _, test := range []struct {
		path, body string
		expected   apierror.Code
	}{
		{"a/changes/0", valid, apierror.InvalidArgument},
		{"a/changes/-1", valid, apierror.InvalidArgument},
		{"a/changes/18446744073709551616", valid, apierror.InvalidArgument},
		{"a/changes/1?wait=soon", valid, apierror.InvalidArgument},
		{"a/changes/1?timeout=1", valid, apierror.InvalidArgument},
		{"a/changes/1?wiat=durable", valid, apierror.InvalidArgument},
		{"a%20b/changes/1", valid, apierror.InvalidArgument},
		{strings.Repeat("a", 129) + "/changes/1", valid, apierror.LimitExceeded},
		{"a/changes/1", valid[:30], apierror.InvalidArgument},
		{"a/changes/1", `{"epoch":1,"files":[]}`, apierror.InvalidArgument},
		{"a/changes/1", strings.Replace(valid, `"base_version":0`, `"base_sequence":1`, 1), apierror.InvalidArgument},
		{"a/changes/1", newCreationBody(epoch, "a/.GIT/config"), apierror.InvalidArgument},
		{"a/changes/1", newCreationBody(epoch, strings.Repeat("p", 256)), apierror.LimitExceeded},
		{"a/changes/1", strings.Replace(valid, "{", `{"message":"`+strings.Repeat("m", 64<<10+1)+`",`, 1), apierror.LimitExceeded},
	} {
		requireRefusal(t, test.expected, g.sendRequest(http.MethodPut, test.path, test.body))
	}
	requireRefusal(t, apierror.InvalidArgument, g.sendRequest(http.MethodPost, "a%2Fb/open", ""))

	content := newRandomBytes(1, 3<<20)
	body := fmt.Sprintf(`{"epoch":%d,"files":[{"op":"put","path_base64":"/w==","base_version":0,"content_base64":%q}]}`,
		epoch, base64.StdEncoding.EncodeToString(content))
	require.Equal(t, "applied", g.sendRequest(http.MethodPut, "a/changes/1?timeout=2m", body).Status)
	file, err := c.Dial().ReadFile(testcluster.NewContext(t), "\xff")
	require.NoError(t, err)
	require.Equal(t, content, file.Content)
}
