package gateway_test

import (
	"bufio"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestHistorySendsProgressOnRequest(t *testing.T) {
	const changeCount = 20 // their messages fill three pages
	f, ctx := readFixture{Cluster: testcluster.Start(t, "--sequencers", "1")}, testcluster.NewContext(t)
	agent, err := f.Dial().OpenAgent(ctx, "agent")
	require.NoError(t, err)
	for index := range changeCount {
		files := []client.Operation{client.Put(fmt.Sprint(index), nil, client.Base{})}
		_, err := agent.Save(ctx, client.Change{Message: strings.Repeat("m", 60_000), Files: files})
		require.NoError(t, err)
	}
	type historyLine struct{ Position, Progress uint64 }
	require.Len(t, getLines[historyLine](t, f, "/v1/history"), changeCount)
	lines, lastPosition := getLines[historyLine](t, f, "/v1/history?progress=true"), uint64(0)
	for _, line := range lines {
		require.Contains(t, []historyLine{{Position: lastPosition + 1}, {Progress: lastPosition}}, line)
		lastPosition = max(lastPosition, line.Position)
	}
	require.EqualValues(t, changeCount, lastPosition)
	require.Greater(t, len(lines), changeCount)
	require.Equal(t, http.StatusBadRequest, f.sendRequest(t, http.MethodGet, "/v1/history?progress=true&reverse=true", "").status)

	target := fmt.Sprint("/v1/history?follow=true&timeout=2m&from=", changeCount+2)
	plain, withProgress := f.openResponse(t, http.MethodGet, target, ""), f.openResponse(t, http.MethodGet, target+"&progress=true", "")
	defer plain.Body.Close()
	defer withProgress.Body.Close()
	require.Equal(t, "no", plain.Header.Get("X-Accel-Buffering"))
	line, err := bufio.NewReader(withProgress.Body).ReadString('\n')
	require.NoError(t, err)
	require.JSONEq(t, fmt.Sprintf(`{"progress":%d}`, changeCount), line)
	saveOperations(t, agent, client.Put("skipped", nil, client.Base{}))
	position := saveOperations(t, agent, client.Put("first", nil, client.Base{}))
	line, err = bufio.NewReader(plain.Body).ReadString('\n')
	require.NoError(t, err)
	require.Regexp(t, fmt.Sprintf(`"progress":%d}|"position":%d,`, position-1, position), line)
}
