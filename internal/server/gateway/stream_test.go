package gateway

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/access/reader"
	"github.com/civet-labs/cutlog/internal/server/gateway/fanout"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// stallingWriter accepts each write only when its stream has given up its reservation.
type stallingWriter struct {
	*httptest.ResponseRecorder
	t       *testing.T
	budgets []*budget
}

func (w stallingWriter) Write(data []byte) (int, error) {
	for _, source := range w.budgets {
		reserved, err := source.reserve(testcluster.NewContext(w.t), source.capacity)
		if reserved.release(); err != nil {
			return 0, err
		}
	}
	return w.ResponseRecorder.Write(data)
}

func TestStreamThatGivesUpItsMemoryResumesExactly(t *testing.T) {
	c, ctx := testcluster.Start(t, "--sequencers", "1", "--indexers", "4"), testcluster.NewContext(t)
	agent, err := c.Dial().OpenAgent(ctx, "agent")
	require.NoError(t, err)
	var paths []string
	for position, fileCount := range append(slices.Repeat([]int{60}, 10), 1500, 1500) { // the last two exceed a page
		var operations []client.Operation
		for index := range fileCount {
			path, size := fmt.Sprint(strings.Repeat("n", 200), index, "-", position, []string{"", "/file"}[index%2]), 1
			if index == 0 && position < 3 {
				size = 200_000 << position
			}
			paths = append(paths, path)
			operations = append(operations, client.Put(path, bytes.Repeat([]byte(fmt.Sprint(position, " ")), size), client.Base{}))
		}
		_, err := agent.Save(ctx, client.Change{Files: operations})
		require.NoError(t, err)
	}
	pathList, err := json.Marshal(map[string][]string{"paths": paths[:400]})
	require.NoError(t, err)
	dialer, progressLines := c.Connect(c.Token), regexp.MustCompile(`\{"progress":\d+}\n`)
	for _, requestLine := range []string{
		"GET /v1/tree?at=11", "GET /v1/tree?at=11&depth=1", "GET /v1/diff?from=0&to=10", "GET /v1/archive?at=6&mtime=1",
		"POST /v1/archive?mtime=1",
		"GET /v1/history", "GET /v1/history?reverse=true", "GET /v1/history?limit=9&agent=agent", "GET /v1/history?follow=true&to=12",
	} {
		t.Run(requestLine, func(t *testing.T) {
			t.Parallel()
			s := &service{memory: newMemory(t.TempDir(), spoolBytes), scheduler: newScheduler(), views: dialer.Views, reader: reader.New(dialer)}
			s.hub = fanout.NewHub(s.reader, followWindowBytes)
			mux := http.NewServeMux()
			for _, route := range routes {
				mux.HandleFunc(route.pattern, func(writer http.ResponseWriter, request *http.Request) {
					require.NoError(t, s.serveRoute(route, writer, request))
				})
			}
			getBody := func(budgets ...*budget) []byte {
				method, target, _ := strings.Cut(requestLine, " ")
				writer := stallingWriter{httptest.NewRecorder(), t, budgets}
				requestBody := map[string][]byte{http.MethodPost: pathList}[method]
				mux.ServeHTTP(writer, httptest.NewRequestWithContext(t.Context(), method, target, bytes.NewReader(requestBody)))
				return progressLines.ReplaceAll(writer.Body.Bytes(), nil)
			}
			expected := getBody()
			require.Greater(t, len(expected), 2*chunkBytes)
			require.False(t, bytes.Contains(expected, []byte(`{"error"`)))
			require.True(t, bytes.Equal(expected, getBody(s.scans, s.pages)))
			require.Zero(t, s.spool.GetMemoryBytes())
		})
	}
}
