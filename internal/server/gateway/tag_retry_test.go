package gateway_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestLateAttemptOfATagWriteHasNoEffect(t *testing.T) {
	t.Parallel()
	f, ctx := startReadFixture(t), testcluster.NewContext(t)
	sendAttempts := func(expectedStatus int) {
		require.Equal(t, expectedStatus, f.sendRequest(t, "PUT", "/v1/tags/a?request_id=1", `{"position":1}`).status)
		require.Equal(t, expectedStatus, f.sendRequest(t, "DELETE", "/v1/tags/a?request_id=1", "").status)
	}
	sendAttempts(http.StatusOK)
	require.JSONEq(t, `{"tags":[]}`, f.getOK(t, "/v1/tags").body, "an ID that is reused for another write does not suppress it")
	sendAttempts(http.StatusOK)
	store := f.Dial()
	require.NoError(t, store.SetTag(ctx, "a", 2))
	sendAttempts(http.StatusOK)
	require.JSONEq(t, `{"tags":[{"name":"a","position":2}]}`, f.getOK(t, "/v1/tags").body)

	const retainedResultCount = 4096
	var writes errgroup.Group
	writes.SetLimit(64)
	for range retainedResultCount {
		writes.Go(func() error { return store.SetTag(ctx, "a", 2) })
	}
	require.NoError(t, writes.Wait())
	sendAttempts(http.StatusConflict)
	require.JSONEq(t, `{"tags":[{"name":"a","position":2}]}`, f.getOK(t, "/v1/tags").body)
	require.Equal(t, http.StatusOK, f.sendRequest(t, "PUT", "/v1/tags/b", `{"position":1}`).status)
	deletion := fmt.Sprint("/v1/tags/a?request_id=2&sequence=", retainedResultCount)
	require.Equal(t, http.StatusOK, f.sendRequest(t, "DELETE", deletion, "").status)
	require.JSONEq(t, `{"tags":[{"name":"b","position":1}]}`, f.getOK(t, "/v1/tags").body)
}

func TestLateAttemptOfASuspensionOrResumptionHasNoEffect(t *testing.T) {
	t.Parallel()
	f := startReadFixture(t)
	sendAttempt := func(action string, id int) {
		require.Equal(t, http.StatusOK, f.sendRequest(t, "POST", fmt.Sprintf("/v1/agents/late/%s?request_id=%d", action, id), "").status)
	}
	sendAttempt("resume", 1)
	sendAttempt("suspend", 2)
	sendAttempt("resume", 1)
	require.Equal(t, http.StatusForbidden, f.sendRequest(t, "POST", "/v1/agents/late/open", "").status)
	sendAttempt("resume", 3)
	sendAttempt("suspend", 2)
	require.Equal(t, http.StatusOK, f.sendRequest(t, "POST", "/v1/agents/late/open", "").status)
}
