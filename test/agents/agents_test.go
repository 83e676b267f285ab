// Package agents tests the listing and the suspension of agents on real processes.
package agents

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func newCreation(path, content string) client.Change {
	return client.Change{Files: []client.Operation{client.Put(path, []byte(content), client.BaseVersion(0))}}
}

func sendRequest(t testing.TB, c *testcluster.Cluster, method, path, body string) (statusCode int, response string) {
	request, err := http.NewRequestWithContext(t.Context(), method, c.Servers[0]+path, strings.NewReader(body))
	require.NoError(t, err)
	received, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer received.Body.Close()
	data, err := io.ReadAll(received.Body)
	require.NoError(t, err)
	return received.StatusCode, string(data)
}

// runaway opens its agent again after every failure.
type runaway struct {
	acknowledgedSequence, refusalCount atomic.Uint64
}

func (r *runaway) saveUntilCanceled(ctx context.Context, t testing.TB, store *client.Client, name string) {
	for ctx.Err() == nil {
		agent, err := store.OpenAgent(ctx, name)
		for err == nil {
			var receipt client.Receipt
			if receipt, err = agent.Save(ctx, newCreation(fmt.Sprint(name, "/", agent.NextSequence()), "x")); err == nil {
				r.acknowledgedSequence.Store(receipt.Sequence)
			}
		}
		if errors.Is(err, client.ErrAgentSuspended) {
			r.refusalCount.Add(1)
		} else if ctx.Err() == nil {
			assert.ErrorIs(t, err, client.ErrFenced)
		}
	}
}

func waitForIncrease(t testing.TB, counter *atomic.Uint64, increase uint64) {
	expected := counter.Load() + increase
	testcluster.WaitUntil(t, func() error {
		if count := counter.Load(); count < expected {
			return fmt.Errorf("the count is %d, expected %d", count, expected)
		}
		return nil
	})
}

func TestSuspendedAgentsGetNoFurtherPosition(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t)
	ctx, store := testcluster.NewContext(t), c.Dial()
	loadContext, stopLoad := context.WithCancel(ctx)
	var load sync.WaitGroup
	defer load.Wait()
	defer stopLoad()
	writers := map[string]*runaway{"bad-1": {}, "bad-2": {}, "good-1": {}, "good-2": {}}
	for name, writer := range writers {
		load.Go(func() { writer.saveUntilCanceled(loadContext, t, store, name) })
	}
	for round := range 3 {
		for _, writer := range writers {
			waitForIncrease(t, &writer.acknowledgedSequence, 5)
		}
		suspended, err := store.SuspendAgents(ctx, "bad-*")
		require.NoError(t, err)
		require.Len(t, suspended.Agents, 2)
		if round == 1 {
			leader := c.WaitForLeader()
			leader.Kill()
			leader.Start()
		}
		for _, agent := range suspended.Agents {
			waitForIncrease(t, &writers[agent.Name].refusalCount, 20)
			require.Equal(t, agent.LastSequence, writers[agent.Name].acknowledgedSequence.Load())
		}
		waitForIncrease(t, &writers["good-1"].acknowledgedSequence, 20)
		for published, err := range store.ListHistory(ctx, client.HistoryFilter{From: suspended.Position + 1}) {
			require.NoError(t, err)
			require.Contains(t, published.Agent, "good-")
		}
		require.NoError(t, store.ResumeAgents(ctx, "bad-*"))
	}
	waitForIncrease(t, &writers["bad-1"].acknowledgedSequence, 5)
	require.Zero(t, writers["good-1"].refusalCount.Load())
}

func TestSuspensionOverHTTP(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t)
	requireResponse := func(method, path, body string, expectedStatus int, expectedText string) {
		t.Helper()
		statusCode, response := sendRequest(t, c, method, path, body)
		require.Contains(t, response, expectedText)
		require.Equal(t, expectedStatus, statusCode)
	}
	requireSave := func(epoch, sequence, expectedStatus int, expectedText string) {
		t.Helper()
		body := fmt.Sprintf(`{"epoch":%d,"files":[{"op":"put","path":"f","base_version":0,"content":"abc"}]}`, epoch)
		requireResponse("PUT", fmt.Sprint("/v1/agents/a1/changes/", sequence), body, expectedStatus, expectedText)
	}
	requireResponse("POST", "/v1/agents/a1/open", "", 200, `"epoch":1`)
	requireSave(1, 1, 200, "applied")
	requireSave(1, 2, 200, "conflict")
	requireResponse("POST", "/v1/agents/a%3F/suspend", "", 200, `"bytes":6,"conflicts":1,"last_sequence":2,"last_position":2`)
	requireSave(1, 3, 403, "agent_suspended")
	requireSave(1, 1, 200, `"status":"applied","position":1`)
	requireSave(2, 3, 403, "agent_suspended") // the current epoch, which nobody has opened
	for _, path := range []string{"/v1/agents/a1/open", "/v1/agents/a1/open?previous_epoch=3", "/v1/agents/a2/open"} {
		requireResponse("POST", path, "", 403, "agent_suspended")
	}
	requireResponse("POST", "/v1/agents/a10/open", "", 200, `"epoch":1`)
	requireResponse("GET", "/v1/agents", "", 200, `"rules":[{"pattern":"a?","suspended":true}]`)
	requireResponse("GET", "/v1/agents?pattern=a%5B", "", 400, "agent pattern")
	requireResponse("POST", "/v1/agents/*/resume", "", 200, "{}")
	requireSave(1, 3, 409, "fenced")
	requireSave(2, 3, 409, "fenced")
	requireResponse("POST", "/v1/agents/a1/open", "", 200, `"next_sequence":3`)
}

func listAgents(t *testing.T, c *testcluster.Cluster, arguments ...string) (summaries []client.AgentSummary) {
	for line := range strings.Lines(c.Run(append([]string{"agent", "list", "--json"}, arguments...)...)) {
		summaries = append(summaries, client.AgentSummary{})
		require.NoError(t, json.Unmarshal([]byte(line), &summaries[len(summaries)-1]))
	}
	return summaries
}

func TestFreezeOutlastsARestartAndARestore(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t)
	putFile := func(c *testcluster.Cluster, agent, path string) testcluster.Result {
		return c.Invoke(testcluster.Invocation{Arguments: []string{"put", path, "--agent", agent, "--base-version", "0"}, Stdin: "text\n"})
	}
	startTime := time.Now().Truncate(time.Second)
	require.Zero(t, putFile(c, "calm", "a").ExitCode)
	require.Zero(t, putFile(c, "loser", "b").ExitCode)
	require.Equal(t, 3, putFile(c, "loser", "a").ExitCode)
	require.Regexp(t, `calm +suspended +\S+ +5 +0 +1 +1 .*\nloser +suspended +\S+ +10 +1 +2 +3 `, c.Run("agent", "suspend", "*"))

	// The operator's work during the freeze.
	repository := t.TempDir()
	require.NoError(t, exec.CommandContext(t.Context(), "git", "init", "-q", repository).Run())
	c.Run("tag", "morning")
	c.Run("export", repository, "--branch", "night")
	require.Contains(t, c.Invoke(testcluster.Invocation{Arguments: []string{"revert", "2"}}).Stderr, "`cutlog agent resume revert`")
	c.Run("agent", "resume", "revert")
	c.Run("revert", "2")
	c.Run("backup")

	checkFreeze := func(c *testcluster.Cluster) {
		for _, agent := range []string{"calm", "new"} {
			require.Contains(t, putFile(c, agent, "c").Stderr, "agent_suspended")
		}
		listed := listAgents(t, c, "--sort", "conflicts", "-n", "2")
		require.WithinRange(t, listed[0].LastTime, startTime, time.Now())
		listed[0].LastTime, listed[0].SavesPerSecond = time.Time{}, 0
		require.Equal(t, client.AgentSummary{Name: "loser", IsSuspended: true, ByteCount: 10, ConflictCount: 1, LastSequence: 2, LastPosition: 3},
			listed[0])
		require.Equal(t, []any{2, "revert", false}, []any{len(listed), listed[1].Name, listed[1].IsSuspended})
	}
	c.KillAll()
	c.Resume()
	checkFreeze(c)
	c.Stop()
	restored := testcluster.Restore(t, c.GetArchiveURL())
	checkFreeze(restored)
	restored.Run("agent", "resume", "*")
	require.Zero(t, putFile(restored, "calm", "c").ExitCode)
}
