package failover

import (
	"bufio"
	"context"
	"io"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/failovertest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func waitForLine(t *testing.T, lines *bufio.Scanner, expected string) {
	t.Helper()
	for lines.Scan() {
		if strings.Contains(lines.Text(), expected) {
			return
		}
	}
	require.Fail(t, "the stream ended", "expected a line with %q; error: %v", expected, lines.Err())
}

func startGoFollow(ctx context.Context, t *testing.T, store *client.Client) *bufio.Scanner {
	reader, writer := io.Pipe()
	t.Cleanup(func() { reader.Close() })
	go func() {
		for event, err := range store.FollowHistory(ctx, client.HistoryFilter{}) {
			if err == nil && event.Change != nil {
				_, err = io.WriteString(writer, event.Change.Message+"\n")
			}
			if err != nil {
				writer.CloseWithError(err)
				return
			}
		}
	}()
	return bufio.NewScanner(reader)
}

func TestClientsContinueAfterEveryNodeButTheGatewayWasReplaced(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--aggregators", "0")
	// The followers outlive eight replacements, so the timeout applies to each wait and not to ctx.
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.Servers[0]+"/v1/history?follow=true", nil)
	require.NoError(t, err)
	httpFollow, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer httpFollow.Body.Close()
	watch := testcluster.NewCommandContext(ctx, t,
		testcluster.Invocation{Arguments: []string{"watch", "--from", "1"}, Environment: c.GetEnvironment()})
	watch.Stderr = t.Output()
	watchOutput, err := watch.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, watch.Start())
	t.Cleanup(func() { _ = watch.Wait() }) // the end of the test's context kills it
	followers := []*bufio.Scanner{startGoFollow(ctx, t, c.Dial()), bufio.NewScanner(httpFollow.Body), bufio.NewScanner(watchOutput)}
	idleReader := c.Dial()
	agent, err := c.Dial().OpenAgent(testcluster.NewContext(t), "a")
	require.NoError(t, err)
	saveAndFollow := func(path string) {
		defer time.AfterFunc(testcluster.Timeout, cancel).Stop()
		files := []client.Operation{client.Put(path, []byte(path), client.BaseVersion(0))}
		_, err := agent.Save(ctx, client.Change{Message: path, Files: files})
		require.NoError(t, err)
		for _, follower := range followers {
			waitForLine(t, follower, path)
		}
	}
	saveAndFollow("first")

	// The paused process sees none of the views between.
	require.NoError(t, watch.Process.Signal(syscall.SIGSTOP))
	failovertest.ReplaceNodes(c, slices.Concat(c.ListNodes(cluster.Indexer), c.ListNodes(cluster.Sequencer),
		c.ListNodes(cluster.LogServer))...)
	require.NoError(t, watch.Process.Signal(syscall.SIGCONT))

	saveAndFollow("second")
	file, err := idleReader.ReadFile(testcluster.NewContext(t), "first")
	require.NoError(t, err)
	require.Equal(t, "first", string(file.Content))
}
