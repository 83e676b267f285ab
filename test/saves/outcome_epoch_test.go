package saves

import (
	"errors"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestQueryWithAnEpochNeverReturnsAnotherWritersReceipt(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t)
	g := gateway{t, c.Servers[0]}
	g.openAgent("a")
	requireRefusal(t, apierror.NotFound, g.sendRequest(http.MethodGet, "a/changes/1?epoch=1&timeout=2m", ""))
	g.createFile("a", g.openAgent("a").Epoch, 1)
	for _, sequence := range []string{"1", "2"} {
		requireRefusal(t, apierror.Fenced, g.sendRequest(http.MethodGet, "a/changes/"+sequence+"?epoch=1&timeout=2m", ""))
	}
	require.Equal(t, "applied", g.sendRequest(http.MethodGet, "a/changes/1?epoch=2&timeout=2m", "").Status)
	result := c.Invoke(testcluster.Invocation{Arguments: strings.Fields("outcome a 1 --epoch 1 --timeout 2m")})
	require.Equal(t, 1, result.ExitCode)
	require.Contains(t, result.Stderr, "fenced")
}

func TestTimedOutPutAdvisesAQueryWithItsEpoch(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t)
	for _, node := range append(c.ListNodes(cluster.Indexer), c.ListNodes(cluster.Resolver)...) {
		node.Kill()
	}
	var advice string
	server := c.Servers[0]
	testcluster.WaitUntil(t, func() error {
		result := c.Invoke(testcluster.Invocation{Arguments: strings.Fields("put file --base-version 0 --timeout 2s --server " + server)})
		if _, advice, _ = strings.Cut(result.Stderr, "check it with: "); advice == "" {
			return errors.New(result.Stderr) // the open has timed out
		}
		return nil
	})
	require.Regexp(t, `^cutlog outcome cli \d+ --epoch [1-9]`, advice)
	require.Regexp(t, ` --server '?`+regexp.QuoteMeta(server), advice)
}
