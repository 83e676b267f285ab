package retention

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/control"
)

// The leader cannot tell a paused node from one that is cut off, and still serves the content.
func TestPurgeFailsUntilASilentNodeConfirmsOrIsDeclaredStopped(t *testing.T) {
	const name, refusal = "logserver-1", "have not confirmed the removal, and may serve the content if they run: logserver-1;"
	f := startFixture(t)
	f.saveSmallHistory()
	require.Contains(t, f.runCommand(1, "redact file --from 2 --to 2 --force --assume-stopped typo"), "never had such a node")
	f.requireContent(2, "file", []byte("two\n"))
	f.GetNode(name).Pause()

	output := f.runCommand(1, "redact file --from 2 --to 2 --force")
	require.Contains(t, output, refusal)
	_, remedy, _ := strings.Cut(output, "\n  cutlog ")
	require.Contains(t, f.runCommand(0, "%s", remedy), "not purged: "+name+" is down")

	require.Contains(t, f.runCommand(0, "gc --before 5 --force"), "not purged: "+name+" is down")
	const target = "/v1/gc?before=5&force=true&now=true&timeout=3m"
	require.Contains(t, f.sendRequest(http.StatusServiceUnavailable, "POST", target, ""), refusal)
	require.Contains(t, f.sendRequest(http.StatusOK, "POST", target+"&assume_stopped="+name, ""), `"down_nodes":["`+name+`"]`)

	f.GetNode(name).Resume()
	f.WaitUntilHealthy()
	require.NotContains(t, f.runCommand(0, "gc --before 5 --force --now"), "not purged")
}

// Each tagged tree lengthens the time from a plan's start to its scan of the history.
func TestRedactionPlanSurvivesConcurrentCollections(t *testing.T) {
	const tagCount, collectionCount = 30, 40
	f := startFixture(t, "--sequencers", "1")
	for version := range uint64(tagCount + collectionCount) {
		if f.putFile("key", fmt.Append(nil, version), version); version < tagCount {
			require.NoError(t, f.store.SetTag(f.ctx, fmt.Sprint("build-", version), version+1))
		}
	}
	sequencers := control.NewClient(f.Connect(""))
	ctx, cancel := context.WithCancel(f.ctx)
	var collections errgroup.Group
	collections.Go(func() (err error) {
		defer cancel()
		for before := uint64(tagCount + 1); before <= tagCount+collectionCount && err == nil; before++ {
			_, err = sequencers.StartCollection(f.ctx, protocol.CollectionRequest{Before: before})
		}
		return err
	})
	for isRunning := true; isRunning; isRunning = ctx.Err() == nil {
		plan := f.sendRequest(http.StatusOK, "POST", fmt.Sprint("/v1/redact?timeout=3m&path=key&from=1&to=", tagCount), "")
		require.Equal(t, tagCount, strings.Count(plan, `"name":"build-`))
	}
	require.NoError(t, collections.Wait())
}
